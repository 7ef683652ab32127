package idem.verifier.heap;

import idem.verifier.runtime.Identified;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the objects that the initializers made into those that all active objects may share, and those that each must
 * copy. An object is shared only if it is shown to lead to nothing that can change, so a gap in what is known here
 * costs a copy and never an answer. An enum's constant is always shared: its fields count as static fields.
 */
final class Sharing {
    private static final int UNSEEN = Integer.MAX_VALUE;

    private static final class Vertex {
        final List<Vertex> holders = new ArrayList<>(1);

        /** The least protection under which it was reached: see {@link Visit}. */
        int sealedLevels = UNSEEN;

        boolean isCopied;

        /** Leads to the vertex that stands for all that must be copied along with this one. */
        Vertex leader = this;
    }

    /** {@code sealedLevels} counts the arrays or collections, from this one inwards, that the way here can't change. */
    private record Visit(Object object, Vertex vertex, int sealedLevels) {}

    private final Predicate<Object> isSentinel;
    private final Predicate<Field> isReadOnly;
    private final IdentityHashMap<Object, Vertex> vertices = new IdentityHashMap<>();
    private final Deque<Visit> pending = new ArrayDeque<>();
    private final Deque<Vertex> changeable = new ArrayDeque<>();

    Sharing(Predicate<Object> isSentinel, Predicate<Field> isReadOnly) {
        this.isSentinel = isSentinel;
        this.isReadOnly = isReadOnly;
    }

    /** Adds all that a static or enum field leads to. */
    void addRoot(Field field, @Nullable Object value) {
        reach(null, value, sealedLevels(field));
        while (!pending.isEmpty()) {
            visit(pending.remove());
        }
    }

    /** Follows the last root. Whatever holds a copied object must be copied too, and with it. */
    void solve() {
        while (!changeable.isEmpty()) {
            Vertex vertex = changeable.remove();
            for (Vertex holder : vertex.holders) {
                leaderOf(holder).leader = leaderOf(vertex);
                mustCopy(holder);
            }
        }
    }

    /** {@return a token that is the same for objects that must be copied together, or null for one that is shared} */
    @Nullable
    Object groupOf(@Nullable Object object) {
        Vertex vertex = vertices.get(object);
        return vertex != null && vertex.isCopied ? leaderOf(vertex) : null;
    }

    /** {@return the objects that a copy keeps as they are} The insides of a shared collection are not among them. */
    Set<Object> shared() {
        Set<Object> shared = Collections.newSetFromMap(new IdentityHashMap<>());
        vertices.forEach((object, vertex) -> {
            if (!vertex.isCopied) {
                shared.add(object);
            }
        });
        return shared;
    }

    private void reach(@Nullable Vertex holder, @Nullable Object object, int sealedLevels) {
        if (object == null
                || object instanceof Enum
                || Nature.of(object.getClass()) != Nature.PLAIN
                || isSentinel.test(object)) {
            return;
        }
        Vertex vertex = vertices.computeIfAbsent(object, _ -> new Vertex());
        if (holder != null) {
            vertex.holders.add(holder);
        }
        if (sealedLevels < vertex.sealedLevels) {
            vertex.sealedLevels = sealedLevels;
            pending.add(new Visit(object, vertex, sealedLevels));
        }
    }

    private void visit(Visit visit) {
        Object object = visit.object;
        Vertex vertex = visit.vertex;
        Object backing = FrozenInJdk.backingOf(object);
        if (object.getClass().isArray()) {
            visitArray(visit);
        } else if (backing != null) {
            reach(vertex, backing, 1);
        } else if (FrozenInJdk.isImmutableCollection(object)
                || (visit.sealedLevels > 0 && FrozenInJdk.isUnchangedByReading(object))) {
            FrozenInJdk.contentsOf(object).forEach(part -> reach(vertex, part, 0));
        } else if (!FrozenInJdk.isValue(object)) {
            visitFields(object, vertex);
        }
    }

    private void visitArray(Visit visit) {
        if (visit.sealedLevels == 0 && Array.getLength(visit.object) > 0) {
            mustCopy(visit.vertex);
        }
        if (visit.object instanceof Object[] elements) {
            for (Object element : elements) {
                reach(visit.vertex, element, Math.max(0, visit.sealedLevels - 1));
            }
        }
    }

    private void visitFields(Object object, Vertex vertex) {
        Layout layout = Layout.of(object.getClass());
        for (Layout.Slot slot : layout.primitives()) {
            if (!isFinal(slot) && !isSettledIdentity(object, slot)) {
                mustCopy(vertex);
            }
        }
        for (Layout.Slot slot : layout.references()) {
            boolean unknown = StaticObjects.variesByProcess(slot.field());
            if (unknown || !isFinal(slot)) {
                mustCopy(vertex);
            }
            if (!unknown) {
                reach(vertex, RawFields.getReference(object, slot.offset()), sealedLevels(slot.field()));
            }
        }
    }

    private void mustCopy(Vertex vertex) {
        if (!vertex.isCopied) {
            vertex.isCopied = true;
            changeable.add(vertex);
        }
    }

    private int sealedLevels(Field field) {
        if (!isReadOnly.test(field)) {
            return 0;
        }
        return Math.max(1, field.getType().descriptorString().lastIndexOf('[') + 1);
    }

    private static boolean isFinal(Layout.Slot slot) {
        return Modifier.isFinal(slot.field().getModifiers());
    }

    /** A constant is given its identity hash at birth, and keeps it. */
    private static boolean isSettledIdentity(Object object, Layout.Slot slot) {
        return object instanceof Identified
                && slot.field().getName().equals("identity$")
                && RawFields.getInt(object, slot.offset()) != 0;
    }

    @SuppressWarnings("ReferenceEquality")
    private static Vertex leaderOf(Vertex vertex) {
        Vertex at = vertex;
        while (at.leader != at) {
            at.leader = at.leader.leader;
            at = at.leader;
        }
        return at;
    }
}
