package idem.verifier.wiring;

import idem.api.Input;
import idem.api.Wiring;
import idem.verifier.heap.HashTables;
import idem.verifier.heap.Layout;
import idem.verifier.heap.Nature;
import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringFuture;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One exact copy of all that an object reaches, field by field. No program code runs, and nothing is rebuilt, so tables
 * keep their order, iterators their place, and aliases stay aliases. What static fields lead to keeps its identity.
 * Since the copy visits everything, it also shows exactly which references and publishers the object holds.
 */
final class DeepCopy {
    private final StaticObjects statics;
    private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();
    /** Pairs of an original and its copy, whose references are still to be filled in. */
    private final Deque<Object> unfilled = new ArrayDeque<>();

    /** A copied key that hashes by identity belongs in another bucket than its original. */
    private final List<Object> hashTables = new ArrayList<>();

    private final List<WiredReference> references = new ArrayList<>();
    private final List<WiredPublisher> publishers = new ArrayList<>();
    private @Nullable Object uncopyable;
    private final Object result;

    DeepCopy(Object root, StaticObjects statics) {
        this.statics = statics;
        // An object that is about to become active will change, so even one from a static field is copied.
        if (statics.numberOf(root) >= 0 && !(root instanceof Enum) && Nature.of(root.getClass()) == Nature.PLAIN) {
            copies.put(root, allocate(root));
        }
        Object copy = copyOf(root);
        while (!unfilled.isEmpty()) {
            fill(unfilled.remove(), unfilled.remove());
        }
        result = hashTables.isEmpty() ? copy : HashTables.repair(hashTables, copies.values(), copy);
    }

    Object result() {
        return result;
    }

    /** Returns the references that were reached, each once. */
    List<WiredReference> references() {
        return references;
    }

    /** Returns the publishers that were reached, each once. */
    List<WiredPublisher> publishers() {
        return publishers;
    }

    /** Returns something that was reached but can't be copied, such as the {@link Wiring} or its {@link Input}. */
    @Nullable
    Object uncopyable() {
        return uncopyable;
    }

    private Object copyOf(Object original) {
        Nature nature = Nature.of(original.getClass());
        if (nature == Nature.ATOM) {
            return original;
        }
        Object copy = copies.get(original);
        if (copy == null) {
            copy = isKept(original, nature) ? original : allocate(original);
            copies.put(original, copy);
        }
        return copy;
    }

    private boolean isKept(Object original, Nature nature) {
        WiredReference reference = WiredReference.behind(original);
        if (reference != null) {
            references.add(reference);
        } else if (original instanceof WiredPublisher publisher) {
            publishers.add(publisher);
        } else if (nature == Nature.OPAQUE || original instanceof ProgramWiring || original instanceof WiringInput) {
            uncopyable = original;
        } else {
            return original instanceof WiringFuture || statics.numberOf(original) >= 0;
        }
        return true;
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
