package idem.engine.wire;

import idem.engine.wire.Shape.Slot;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
                return new Elements(slot(arguments[0]), raw.equals(Set.class));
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
                return new Constants(List.of((Object[]) plain.getEnumConstants()));
            } else if (plain.isRecord()) {
                return new Deferred(plain);
            } else if (plain.isSealed()) {
                return alternatives(plain);
            }
        }
        throw new IllegalArgumentException(type.getTypeName() + " has no wire format; see RecordCodec for what has");
    }

    private static Shape alternatives(Class<?> sealed) {
        List<Class<?>> kinds = RecordCodec.kindsOf(sealed);
        return new Alternatives(kinds, kinds.stream().map(Shapes::of).toList());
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

    private record Constants(List<Object> constants) implements Shape {
        @Override
        public void write(Object value, ByteSink out, int depth) {
            out.putUnsigned(constants.indexOf(value));
        }

        @Override
        public Object read(ByteSource in, int depth) {
            return constants.get(in.below(constants.size()));
        }
    }

    private record Alternatives(List<Class<?>> types, List<Shape> shapes) implements Shape {
        @Override
        public void write(Object value, ByteSink out, int depth) {
            int index =
                    types.indexOf(value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
            out.putUnsigned(index);
            shapes.get(index).write(value, out, depth);
        }

        @Override
        public Object read(ByteSource in, int depth) {
            return shapes.get(in.below(shapes.size())).read(in, depth);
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
            Collection<@Nullable Object> elements = distinct ? new LinkedHashSet<>() : new ArrayList<>();
            for (int left = in.count(); left > 0; left--) {
                elements.add(element.read(in, depth));
            }
            return elements;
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
            Map<@Nullable Object, @Nullable Object> entries = sorted ? new TreeMap<>() : new LinkedHashMap<>();
            for (int left = in.count(); left > 0; left--) {
                Object next = key.read(in, depth);
                if (sorted && next == null) {
                    throw in.malformed("a sorted map has a null key");
                }
                entries.put(next, content.read(in, depth));
            }
            return entries;
        }
    }
}
