package idem.verifier.wiring;

import idem.verifier.heap.StaticObjects;
import java.util.BitSet;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The wiring's own copies of static state. An object that is handed part of a group starts with that whole group, so
 * that the constant which it was given is still the one in the static field.
 */
final class WiringStatics {
    private final StaticObjects statics;
    private final IdentityHashMap<Object, Integer> groupOf = new IdentityHashMap<>();
    private final BitSet indexed = new BitSet();
    private @Nullable Object[] groups = {};

    WiringStatics(StaticObjects statics) {
        this.statics = statics;
    }

    @Nullable
    Object[] groups(int count) {
        if (groups.length == 0) {
            groups = new Object[count];
        }
        return groups;
    }

    /** {@return the groups that a state holds part of, each in its place, or null if there are none} */
    @Nullable
    Object @Nullable [] heldBy(StateCopy state) {
        for (int group = indexed.nextClearBit(0); group < groups.length; group = indexed.nextClearBit(group + 1)) {
            if (groups[group] != null) {
                indexed.set(group);
                for (Object part : new StateCopy(groups[group], statics).originals()) {
                    groupOf.put(part, group);
                }
            }
        }
        if (groupOf.isEmpty()) {
            return null;
        }
        @Nullable Object[] held = null;
        for (Object part : state.originals()) {
            Integer group = groupOf.get(part);
            if (group != null) {
                held = held == null ? new Object[groups.length] : held;
                held[group] = groups[group];
            }
        }
        return held;
    }
}
