package idem.verifier.heap;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One exact copy of all that an object reaches, field by field. No program code runs, and nothing is rebuilt, so tables
 * keep their order, iterators their place, and aliases stay aliases.
 */
public final class DeepCopy {
    private final Predicate<Object> isKept;
    private final UnaryOperator<Object> keptAs;
    private final Copies copies = new Copies();
    /** Pairs of an original and its copy, whose references are still to be filled in. */
    private final Deque<Object> unfilled = new ArrayDeque<>();

    /** A copied key that hashes by identity belongs in another bucket than its original. */
    private final List<Object> hashTables = new ArrayList<>();

    private final Object result;

    /** Copies all but the objects that pass {@code isKept}, which is asked once about each. */
    public DeepCopy(Object root, Predicate<Object> isKept) {
        this(root, isKept, UnaryOperator.identity());
    }

    /** Does the same, and puts in the place of each kept object what {@code keptAs} gives for it. */
    public DeepCopy(Object root, Predicate<Object> isKept, UnaryOperator<Object> keptAs) {
        this.isKept = isKept;
        this.keptAs = keptAs;
        Object copy = copyOf(root);
        while (!unfilled.isEmpty()) {
            fill(unfilled.remove(), unfilled.remove());
        }
        result = hashTables.isEmpty() ? copy : HashTables.repair(hashTables, copies.values(), copy);
    }

    public Object result() {
        return result;
    }

    /** Returns the objects of which there is now a copy. */
    @SuppressWarnings("ReferenceEquality")
    public Set<Object> originals() {
        Set<Object> originals = Collections.newSetFromMap(new IdentityHashMap<>());
        copies.forEach((original, copy) -> {
            if (copy != original) {
                originals.add(original);
            }
        });
        return originals;
    }

    private Object copyOf(Object original) {
        if (Nature.of(original.getClass()) == Nature.ATOM) {
            return original;
        }
        Object copy = copies.get(original);
        if (copy == null) {
            copy = isKept.test(original) ? keptAs.apply(original) : allocate(original);
            copies.put(original, copy);
        }
        return copy;
    }

    private Object allocate(Object original) {
        Class<?> type = original.getClass();
        Object copy;
        boolean hasReferences;
        if (type.isArray()) {
            int length = Array.getLength(original);
            copy = Array.newInstance(type.getComponentType(), length);
            hasReferences = original instanceof Object[];
            if (!hasReferences) {
                System.arraycopy(original, 0, copy, 0, length);
            }
        } else {
            Layout layout = Layout.of(type);
            copy = RawFields.allocate(type);
            layout.copyPrimitives(original, copy);
            hasReferences = layout.references().length > 0;
            if (HashTables.includes(type)) {
                hashTables.add(copy);
            }
        }
        if (hasReferences) {
            unfilled.add(original);
            unfilled.add(copy);
        }
        return copy;
    }

    private void fill(Object original, Object copy) {
        if (original instanceof Object[] elements) {
            Object[] copied = (Object[]) copy;
            for (int i = 0; i < elements.length; i++) {
                if (elements[i] != null) {
                    copied[i] = copyOf(elements[i]);
                }
            }
            return;
        }
        for (Layout.Slot slot : Layout.of(original.getClass()).references()) {
            Object value = RawFields.getReference(original, slot.offset());
            if (value != null) {
                RawFields.putReference(copy, slot.offset(), copyOf(value));
            }
        }
    }
}
