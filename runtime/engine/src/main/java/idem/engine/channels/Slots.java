package idem.engine.channels;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives things small numbers, so that tables of primitives can name them. A number is used again once its thing is removed. */
public final class Slots<T> {
    private final List<@Nullable T> things = new ArrayList<>();
    private final ArrayDeque<Integer> vacant = new ArrayDeque<>();

    public int add(T thing) {
        if (vacant.isEmpty()) {
            things.add(thing);
            return things.size() - 1;
        }
        int slot = vacant.pop();
        things.set(slot, thing);
        return slot;
    }

    /** Returns null if the slot is vacant. */
    public @Nullable T get(int slot) {
        return things.get(slot);
    }

    public void remove(int slot) {
        things.set(slot, null);
        vacant.push(slot);
    }
}
