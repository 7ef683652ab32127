package idem.engine.blocks;

import static java.util.Objects.requireNonNull;

import idem.engine.futures.Cell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the futures that blocks mention, in numbered slots of which 0 is none. Most often thousands of blocks in a row mention
 * one and the same future. They share a counted slot, so only the first of them stores a reference.
 */
@SuppressWarnings("ReferenceEquality") // Another cell of the same name only costs a slot.
final class Mentions {
    /** Each is a {@link Cell}, or the {@link Several} of one block. */
    private @Nullable Object[] held = new Object[4];

    /** How many blocks have each slot; or, for a free one, the next that is free. */
    private int[] holders = new int[held.length];

    private int numbered = 1;
    private int firstFree;

    /** The slot that was last given to a single future. */
    private int latest;

    private static final class Several {
        final List<@Nullable Cell> inOrder = new ArrayList<>();

        /** How many have been let go. */
        int passed;
    }

    /** Takes a block's slot, and returns the one that it has once it mentions another future. */
    int with(int slot, Cell future) {
        if (slot == 0) {
            latest = held[latest] == future ? latest : add(future);
            holders[latest]++;
            return latest;
        }
        if (held[slot] instanceof Several several) {
            if (several.inOrder.getLast() != future) {
                several.inOrder.add(future);
            }
            return slot;
        }
        if (held[slot] == future) {
            return slot;
        }
        var several = new Several();
        several.inOrder.add(get(slot, 0));
        several.inOrder.add(future);
        release(slot);
        int own = add(several);
        holders[own]++;
        return own;
    }

    void release(int slot) {
        if (slot != 0 && --holders[slot] == 0) {
            held[slot] = null;
            holders[slot] = firstFree;
            firstFree = slot;
        }
    }

    int count(int slot) {
        return slot == 0 ? 0 : held[slot] instanceof Several several ? several.inOrder.size() - several.passed : 1;
    }

    Cell get(int slot, int index) {
        return (Cell) requireNonNull(
                held[slot] instanceof Several several ? several.inOrder.get(several.passed + index) : held[slot]);
    }

    Cell find(int slot, long caller, long number) {
        if (held[slot] instanceof Cell only && hasName(only, caller, number)) {
            return only;
        }
        if (held[slot] instanceof Several several) {
            for (; several.passed < several.inOrder.size(); several.passed++) {
                Cell future = get(slot, 0);
                if (hasName(future, caller, number)) {
                    return future;
                }
                several.inOrder.set(several.passed, null);
            }
        }
        throw new InternalError("a block names future " + number + " of object " + caller + ", but does not keep it");
    }

    private int add(Object futures) {
        int slot = firstFree;
        if (slot != 0) {
            firstFree = holders[slot];
        } else {
            if (numbered == held.length) {
                held = Arrays.copyOf(held, 2 * numbered);
                holders = Arrays.copyOf(holders, 2 * numbered);
            }
            slot = numbered++;
        }
        held[slot] = futures;
        holders[slot] = 0;
        return slot;
    }

    private static boolean hasName(Cell future, long caller, long number) {
        return future.number() == number && future.caller() == caller;
    }
}
