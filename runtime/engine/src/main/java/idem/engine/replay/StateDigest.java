package idem.engine.replay;

import static java.util.Objects.requireNonNull;

import idem.api.spi.Activity;
import idem.api.spi.NamedFuture;
import idem.api.spi.Ready;
import idem.engine.calls.Fold;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.ObjectIds;
import idem.verifier.runtime.ObjectReference;
import idem.verifier.runtime.StableMap;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hashes an object's state, so that two executions of the same requests give the same hash. Their heaps may differ in ways that no
 * program can see. So it takes no note of which values are shared, of a NaN's bits, or of the insides of the JDK's classes, which
 * have caches. Of those it reads only values and the common collections. It runs none of the program's code.
 */
public final class StateDigest {
    private static final int WORDS_PER_OBJECT = 16;

    private static final Set<Class<?>> COLLECTIONS = Set.of(ArrayList.class, ArrayDeque.class, LinkedList.class);

    /** What is left to hash of an object that has been entered. */
    private static final class Visit {
        final Object object;
        final List<@Nullable Object> parts = new ArrayList<>();
        int done;
        long hash;

        Visit(Object object) {
            this.object = object;
        }

        void add(long value) {
            hash = Fold.of(hash, value);
        }
    }

    private final StaticObjects constants;

    /** An object that has been entered and not left is in a cycle, and counts as 0. */
    private final IdentityHashMap<Object, Long> hashes = new IdentityHashMap<>();

    private long wordsLeft = Stretch.MOST_WORDS;

    private StateDigest(StaticObjects constants) {
        this.constants = constants;
    }

    /** Returns a hash, which is never 0, or nothing if the state is too large for a {@link Stretch}. */
    public static OptionalLong of(StaticObjects constants, @Nullable Object[] roots) {
        // The hashes of references and futures that it asks for are no look of the object's at ids.
        Activity running = Activity.currentOrNull();
        Activity.enter(null);
        try {
            return new StateDigest(constants).walk(roots);
        } finally {
            Activity.enter(running);
        }
    }

    private OptionalLong walk(Object root) {
        Deque<Visit> path = new ArrayDeque<>(List.of(enter(root)));
        while (!path.isEmpty() && wordsLeft >= 0) {
            Visit visit = path.element();
            if (visit.done == visit.parts.size()) {
                hashes.put(path.pop().object, visit.hash);
                continue;
            }
            Object part = visit.parts.get(visit.done);
            Long known = part == null ? Long.valueOf(-1) : hashes.get(part);
            if (known == null) {
                path.push(enter(requireNonNull(part)));
            } else {
                visit.add(known);
                visit.done++;
            }
        }
        return wordsLeft < 0 ? OptionalLong.empty() : OptionalLong.of(ObjectIds.mix(hashes.getOrDefault(root, 0L)) | 1);
    }

    private Visit enter(Object object) {
        var visit = new Visit(object);
        hashes.put(object, 0L);
        wordsLeft -= WORDS_PER_OBJECT;
        Class<?> type = object.getClass();
        switch (object) {
            case String text -> addText(visit, text);
            case Enum<?> constant -> addText(visit, constant.name());
            case Double number -> visit.add(Double.doubleToLongBits(number));
            case Long number -> visit.add(number);
            case Integer _, Float _, Short _, Byte _, Character _, Boolean _, NamedFuture<?> _, ObjectReference _ ->
                visit.add(object.hashCode());
            case Number _ when type == BigInteger.class || type == BigDecimal.class -> visit.add(object.hashCode());
            case Object _ when constants.includesAny(type) && constants.numberOf(object) >= 0 -> {}
            case StringBuilder text -> addText(visit, text);
            case Object[] array -> addParts(visit, Arrays.asList(array));
            case Object _ when type.isArray() -> addPrimitives(visit, object);
            case Collection<?> elements when COLLECTIONS.contains(type) -> addParts(visit, elements);
            case StableMap<?, ?> map when type == StableMap.class -> addEntries(visit, map);
            case Ready<?> ready -> visit.parts.add(ready.value());
            case Optional<?> optional -> visit.parts.add(optional.orElse(null));
            default -> addFields(visit, object);
        }
        return visit;
    }

    private boolean affords(long words) {
        wordsLeft -= words;
        return wordsLeft >= 0;
    }

    private void addText(Visit visit, CharSequence text) {
        if (affords(text.length())) {
            text.chars().forEach(visit::add);
        }
    }

    private void addParts(Visit visit, Collection<?> parts) {
        if (affords(parts.size())) {
            visit.parts.addAll(parts);
        }
    }

    private void addEntries(Visit visit, Map<?, ?> map) {
        if (affords(2L * map.size())) {
            map.forEach((key, value) -> Collections.addAll(visit.parts, key, value));
        }
    }

    private void addPrimitives(Visit visit, Object array) {
        if (affords((array instanceof long[] || array instanceof double[] ? 2L : 1L) * Array.getLength(array))) {
            switch (array) {
                case long[] numbers -> Arrays.stream(numbers).forEach(visit::add);
                case double[] numbers ->
                    Arrays.stream(numbers).mapToLong(Double::doubleToLongBits).forEach(visit::add);
                default -> visit.add(Arrays.deepHashCode(new Object[] {array}));
            }
        }
    }

    private void addFields(Visit visit, Object object) {
        Layout layout = Layout.of(object.getClass());
        for (Layout.Slot slot : layout.primitives()) {
            if (isProgramsOwn(slot)) {
                visit.add(valueOf(object, slot));
            }
        }
        for (Layout.Slot slot : layout.references()) {
            if (isProgramsOwn(slot)) {
                visit.parts.add(RawFields.getReference(object, slot.offset()));
            }
        }
    }

    private boolean isProgramsOwn(Layout.Slot slot) {
        return constants.loader().equals(slot.field().getDeclaringClass().getClassLoader());
    }

    private static long valueOf(Object object, Layout.Slot slot) {
        long bits = switch (slot.widthBytes()) {
            case Long.BYTES -> RawFields.getLong(object, slot.offset());
            case Integer.BYTES -> RawFields.getInt(object, slot.offset());
            case Short.BYTES -> RawFields.getShort(object, slot.offset());
            default -> RawFields.getByte(object, slot.offset());
        };
        Class<?> type = slot.field().getType();
        if (type == double.class) {
            return Double.doubleToLongBits(Double.longBitsToDouble(bits));
        }
        return type == float.class ? Float.floatToIntBits(Float.intBitsToFloat((int) bits)) : bits;
    }
}
