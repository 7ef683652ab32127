package idem.verifier.wiring;

import idem.api.Future;
import idem.api.InputFile;
import idem.api.Sender;
import idem.api.spi.Misuse;
import idem.api.spi.TableValues;
import idem.verifier.ProgramLoader;
import idem.verifier.graph.ValueTypes;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.program.WiringFuture;
import idem.verifier.runtime.Identified;
import idem.verifier.runtime.KeyOrder;
import java.lang.reflect.Array;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the arguments that the wiring sends. Reading a collection can run the program's code, such as the comparator
 * behind a {@code headSet}. That happens here, once and as part of the wiring, so an executor that encodes the copy runs
 * none. It also finds what is not a value, which an unchecked cast can put behind any type.
 */
final class ValueCopy {
    private final List<InputFile> files = new ArrayList<>();
    private @Nullable Object stranger;
    private @Nullable String objection;
    private final @Nullable Object[] arguments;

    /** Throws as a call between objects would if a value is cyclic or too deep, or a collection miscounts itself. */
    ValueCopy(@Nullable Object[] originals) {
        arguments = copyArray(originals, 0);
    }

    /** Returns the copy, which is of no use if there is a {@link #stranger}. */
    @Nullable
    Object[] arguments() {
        return arguments;
    }

    /** Returns the files among the parts. */
    List<InputFile> files() {
        return files;
    }

    /** Returns the first part that is not a value, or null. */
    @Nullable
    Object stranger() {
        return stranger;
    }

    /** Returns why the {@link #stranger} is not a value, if its class does not explain that. */
    @Nullable
    String objection() {
        return objection;
    }

    private @Nullable Object copy(@Nullable Object value, int depth) {
        if (stranger != null) {
            return null;
        } else if (depth > Misuse.MAX_VALUE_DEPTH) {
            throw Misuse.nestedTooDeep();
        } else if (value instanceof BitSet bits) {
            return bits.clone();
        } else if (value == null || ValueTypes.isScalar(value.getClass()) || value instanceof WiringFuture) {
            return value;
        }
        UnaryOperator<@Nullable Object> part = original -> copy(original, depth + 1);
        return switch (value) {
            case Object[] elements ->
                canBeElement(elements.getClass().componentType()) ? copyArray(elements, depth) : reject(value);
            case Object array when array.getClass().isArray() -> copyPrimitives(array);
            case Record record
            when record instanceof Identified
                    || record instanceof Future
                    || record instanceof Sender
                    || TableValues.contains(record.getClass()) -> copyRecord(record, depth);
            case Identified _ -> reject(value);
            case EnumSet<?> set -> set.clone();
            case EnumMap<?, ?> map -> copyEnumMap(map, part);
            case List<?> list -> copyEach(list.size(), list, part);
            case Set<?> set -> copySet(set, part);
            case Map<?, ?> map -> copyMap(map, part);
            case Optional<?> optional -> optional.map(part);
            default -> reject(value);
        };
    }

    /** A sorted one becomes a tree, which a field may be declared as. That is built in order, and compares nothing. */
    private Object copySet(Set<?> set, UnaryOperator<@Nullable Object> part) {
        List<?> order = copyOrder(set, part);
        List<@Nullable Object> elements = copyEach(set.size(), set, part);
        return stranger == null && KeyOrder.isSorted(order)
                ? KeyOrder.newSet(order, elements)
                : new ListedSet(order, elements);
    }

    @SuppressWarnings("unchecked") // The copies are of entries.
    private Object copyMap(Map<?, ?> map, UnaryOperator<@Nullable Object> part) {
        List<?> order = copyOrder(map, part);
        List<@Nullable Object> entries =
                copyEach(map.size(), map.entrySet(), entry -> copyEntry((Map.Entry<?, ?>) entry, part));
        return stranger == null && KeyOrder.isSorted(order)
                ? KeyOrder.newMap(order, (List<Map.Entry<?, ?>>) (List<?>) entries)
                : new ListedMap(order, entries);
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // A part's copy stands for it, and may be null.
    private static Object copyEnumMap(EnumMap<?, ?> map, UnaryOperator<@Nullable Object> part) {
        var copy = (Map<?, Object>) map.clone();
        copy.replaceAll((_, value) -> part.apply(value));
        return copy;
    }

    private List<?> copyOrder(Object table, UnaryOperator<@Nullable Object> part) {
        List<?> order;
        try {
            order = KeyOrder.of(table);
        } catch (IllegalArgumentException misuse) {
            reject(table);
            objection = misuse.getMessage();
            return List.of();
        }
        return order.isEmpty() ? order : (List<?>) Objects.requireNonNullElse(part.apply(order), List.of());
    }

    private static boolean canBeElement(Class<?> type) {
        return type.isArray()
                ? canBeElement(type.componentType())
                : ValueTypes.isScalar(type)
                        || ValueTypes.ELEMENT_TYPES.contains(type)
                        || type.getClassLoader() instanceof ProgramLoader
                        || TableValues.contains(type);
    }

    private @Nullable Object reject(@Nullable Object value) {
        stranger = value;
        return null;
    }

    /** Copies a part for an array or a field of {@code type}, which may be one that no copy is, such as a {@code LinkedList}. */
    private @Nullable Object copyAs(Class<?> type, @Nullable Object value, int depth) {
        Object copy = copy(value, depth);
        return copy == null || type.isInstance(copy) ? copy : reject(value);
    }

    private @Nullable Object[] copyArray(@Nullable Object[] elements, int depth) {
        @Nullable Object[] copy = elements.clone();
        for (int i = 0; i < copy.length; i++) {
            copy[i] = copyAs(copy.getClass().componentType(), elements[i], depth + 1);
        }
        return copy;
    }

    private Object copyRecord(Record record, int depth) {
        if (record instanceof InputFile file) {
            files.add(file);
        }
        Layout layout = Layout.of(record.getClass());
        Object copy = RawFields.allocate(record.getClass());
        layout.copyPrimitives(record, copy);
        for (Layout.Slot slot : layout.references()) {
            Object component = RawFields.getReference(record, slot.offset());
            RawFields.putReference(copy, slot.offset(), copyAs(slot.field().getType(), component, depth + 1));
        }
        return copy;
    }

    private static Object copyPrimitives(Object array) {
        int length = Array.getLength(array);
        Object copy = Array.newInstance(array.getClass().componentType(), length);
        System.arraycopy(array, 0, copy, 0, length);
        return copy;
    }

    private static Object copyEntry(Map.Entry<?, ?> entry, UnaryOperator<@Nullable Object> part) {
        return new AbstractMap.SimpleImmutableEntry<>(part.apply(entry.getKey()), part.apply(entry.getValue()));
    }

    private static List<@Nullable Object> copyEach(int size, Iterable<?> parts, UnaryOperator<@Nullable Object> copy) {
        List<@Nullable Object> copies = new ArrayList<>();
        for (Object part : parts) {
            if (copies.size() >= size) {
                throw Misuse.miscounted();
            }
            copies.add(copy.apply(part));
        }
        if (copies.size() != size) {
            throw Misuse.miscounted();
        }
        return copies;
    }

    /** Can only be counted and iterated, so it hashes nothing. Its class lets it stand in a {@code HashSet[]}. */
    @SuppressWarnings("serial")
    private static final class ListedSet extends LinkedHashSet<@Nullable Object> implements KeyOrder.Described {
        private final List<?> order;
        private final List<@Nullable Object> elements;

        ListedSet(List<?> order, List<@Nullable Object> elements) {
            this.order = order;
            this.elements = elements;
        }

        @Override
        public List<?> keyOrder() {
            return order;
        }

        @Override
        public int size() {
            return elements.size();
        }

        @Override
        public Iterator<@Nullable Object> iterator() {
            return elements.iterator();
        }
    }

    /** The same for a map. */
    @SuppressWarnings("serial")
    private static final class ListedMap extends LinkedHashMap<Object, Object> implements KeyOrder.Described {
        private final List<?> order;
        private final Set<?> entries;

        ListedMap(List<?> order, List<@Nullable Object> entries) {
            this.order = order;
            this.entries = new ListedSet(List.of(), entries);
        }

        @Override
        public List<?> keyOrder() {
            return order;
        }

        @Override
        public int size() {
            return entries.size();
        }

        @Override
        @SuppressWarnings("unchecked")
        public Set<Map.Entry<Object, Object>> entrySet() {
            return (Set<Map.Entry<Object, Object>>) entries;
        }
    }
}
