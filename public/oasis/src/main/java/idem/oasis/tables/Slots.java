package idem.oasis.tables;

/** Numbers from 0 the few of many things that one event touches. Starting afresh costs only as much as were touched. */
public final class Slots {
    /** One more than each thing's slot, so that a new array means none. */
    private final int[] slotAfter;

    private final int[] things;
    private int size;

    public Slots(int count) {
        slotAfter = new int[count];
        things = new int[count];
    }

    /** {@return the slot of a thing, which is the next one if it had none} */
    public int add(int thing) {
        if (slotAfter[thing] == 0) {
            things[size++] = thing;
            slotAfter[thing] = size;
        }
        return slotAfter[thing] - 1;
    }

    public int thing(int slot) {
        return things[slot];
    }

    public int size() {
        return size;
    }

    public void clear() {
        while (size > 0) {
            slotAfter[things[--size]] = 0;
        }
    }
}
