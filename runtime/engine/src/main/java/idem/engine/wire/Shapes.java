package idem.engine.wire;

import idem.engine.wire.Shape.Slot;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shape of a declared type. A record is examined only when one is first sent or received, which allows
 * recursive types and spares a starting node the messages that it never sees.
 */
final class Shapes {
    private static final ClassValue<RecordShape> RECORDS = new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
            return new RecordShape(type);
        }
    };

    private Shapes() {}

    static Slot slot(Type type) {
        return new Slot(of(type), !(type instanceof Class<?> plain && plain.isPrimitive()));
    }

    static Shape of(Type type) {
        if (type instanceof ParameterizedType generic) {
            Type raw = generic.getRawType();
            Type[] arguments = generic.getActualTypeArguments();
            if (raw.equals(List.class) || raw.equals(Set.class)) {
                Shape plain = new Elements(slot(arguments[0]), raw.equals(Set.class));
                Paged paged = arguments[0] instanceof Class<?> element ? element.getAnnotation(Paged.class) : null;
                return paged != null && raw.equals(List.class) ? PagedShape.of(plain, paged) : plain;
            }
            if (raw.equals(Map.class) || raw.equals(SortedMap.class)) {
                return new Entries(slot(arguments[0]), slot(arguments[1]), raw.equals(SortedMap.class));
            }
            return of(raw);
        }
        if (type instanceof Class<?> plain) {
            Leaf leaf = Leaf.of(plain);
            if (leaf != null) {
                return leaf;
            } else if (plain.isEnum()) {
                return constants(plain);
            } else if (plain.isRecord()) {
                return new Deferred(plain);
            } else if (plain.isSealed()) {
                return alternatives(plain);
            }
        }
        throw new IllegalArgumentException(type.getTypeName() + " has no wire format; see RecordCodec for what has");
    }

    private static Shape constants(Class<?> type) {
        List<Object> constants = List.of((Object[]) type.getEnumConstants());
        return new Constants(new Choices<>(Numbering.of(constants, constant -> {
            try {
                return type.getDeclaredField(((Enum<?>) constant).name());
            } catch (NoSuchFieldException e) {
                throw new AssertionError("every constant has a field", e);
            }
        })));
    }

    private static Shape alternatives(Class<?> sealed) {
        Choices<Class<?>> kinds = new Choices<>(Numbering.of(RecordCodec.kindsOf(sealed), kind -> kind));
        Map<Class<?>, Shape> shapes = new HashMap<>();
        kinds.numbers.keySet().forEach(kind -> shapes.put(kind, of(kind)));
        return new Alternatives(kinds, shapes);
    }

    /** The constants of an enum, or the kinds of a sealed interface. Their numbers may have gaps. */
    private static final class Choices<T> {
        private final Map<T, Integer> numbers = new HashMap<>();
        private final List<@Nullable T> byNumber = new ArrayList<>();

        Choices(SortedMap<Integer, T> numbered) {
            numbered.forEach((number, choice) -> {
                numbers.put(choice, number);
                byNumber.addAll(Collections.nCopies(number - byNumber.size(), null));
                byNumber.add(choice);
            });
        }

        void write(T choice, ByteSink out) {
            out.putUnsigned(Objects.requireNonNull(numbers.get(choice)));
        }

        T read(ByteSource in) {
            int number = in.below(byNumber.size());
            T choice = byNumber.get(number);
            if (choice == null) {
                throw in.malformed("no kind or constant has the number " + number);
            }
            return choice;
        }
    }

    private record Deferred(Class<?> type) implements Shape {
        @Override
        public void write(Object value, ByteSink out, int depth) {
            RECORDS.get(type).write(value, out, depth);
        }

        @Override
        public Object read(ByteSource in, int depth) {
            return RECORDS.get(type).read(in, depth);
        }
    }

    private record Constants(Choices<Object> constants) implements Shape {
        @Override
        public void write(Object value, ByteSink out, int depth) {
            constants.write(value, out);
        }

        @Override
        public Object read(ByteSource in, int depth) {
            return constants.read(in);
        }
    }

    private record Alternatives(Choices<Class<?>> kinds, Map<Class<?>, Shape> shapes) implements Shape {
        @Override
        public void write(Object value, ByteSink out, int depth) {
            Class<?> kind = value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
            kinds.write(kind, out);
            Objects.requireNonNull(shapes.get(kind)).write(value, out, depth);
        }

        @Override
        public Object read(ByteSource in, int depth) {
            return Objects.requireNonNull(shapes.get(kinds.read(in))).read(in, depth);
        }

        @Override
        public Class<?> kindIn(ByteSource in) {
            return kinds.read(in);
        }
    }

    private record Elements(Slot element, boolean distinct) implements Shape {
        @Override
        public void write(Object value, ByteSink out, int depth) {
            Collection<?> elements = (Collection<?>) value;
            out.putUnsigned(elements.size());
            for (Object each : elements) {
                element.write(each, out, depth);
            }
        }

        @Override
        public Object read(ByteSource in, int depth) {
            // Not sized in advance: nested collections could each claim all the bytes that remain.
            Collection<@Nullable Object> elements = absent();
            for (int left = in.count(); left > 0; left--) {
                elements.add(element.read(in, depth));
            }
            return elements;
        }

        @Override
        public Collection<@Nullable Object> absent() {
            return distinct ? new LinkedHashSet<>() : new ArrayList<>();
        }

        @Override
        public boolean isAbsent(Object value) {
            return ((Collection<?>) value).isEmpty();
        }
    }

    private record Entries(Slot key, Slot content, boolean sorted) implements Shape {
        @Override
        public void write(Object value, ByteSink out, int depth) {
            Map<?, ?> entries = (Map<?, ?>) value;
            out.putUnsigned(entries.size());
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                key.write(entry.getKey(), out, depth);
                content.write(entry.getValue(), out, depth);
            }
        }

        @Override
        public Object read(ByteSource in, int depth) {
            Map<@Nullable Object, @Nullable Object> entries = absent();
            for (int left = in.count(); left > 0; left--) {
                Object next = key.read(in, depth);
                if (sorted && next == null) {
                    throw in.malformed("a sorted map has a null key");
                }
                entries.put(next, content.read(in, depth));
            }
            return entries;
        }

        @Override
        public Map<@Nullable Object, @Nullable Object> absent() {
            return sorted ? new TreeMap<>() : new LinkedHashMap<>();
        }

        @Override
        public boolean isAbsent(Object value) {
            return ((Map<?, ?>) value).isEmpty();
        }
    }
}
