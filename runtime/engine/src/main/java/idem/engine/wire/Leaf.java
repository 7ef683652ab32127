package idem.engine.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.engine.ports.SharedBytes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The shapes that hold no others. */
enum Leaf implements Shape {
    BOOLEAN(boolean.class, Boolean.class),
    BYTE(byte.class, Byte.class),
    SHORT(short.class, Short.class),
    CHAR(char.class, Character.class),
    INT(int.class, Integer.class),
    LONG(long.class, Long.class),
    FLOAT(float.class, Float.class),
    DOUBLE(double.class, Double.class),
    STRING(String.class),
    BYTES(byte[].class),
    SLICE(SharedBytes.class),
    INTS(int[].class),
    LONGS(long[].class),
    WORDS(ValueWords.class);

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable
    private final List<Class<?>> types;

    Leaf(Class<?>... types) {
        this.types = List.of(types);
    }

    static @Nullable Leaf of(Class<?> type) {
        for (Leaf leaf : values()) {
            if (leaf.types.contains(type)) {
                return leaf;
            }
        }
        return null;
    }

    @Override
    public void write(Object value, ByteSink out, int depth) {
        switch (this) {
            case BOOLEAN -> out.putUnsigned((Boolean) value ? 1 : 0);
            case BYTE, SHORT, INT, LONG -> out.putSigned(((Number) value).longValue());
            case CHAR -> out.putUnsigned((Character) value);
            case FLOAT -> out.putSigned(Float.floatToIntBits((Float) value));
            case DOUBLE -> out.putSigned(Double.doubleToLongBits((Double) value));
            case STRING -> out.insertBytes(((String) value).getBytes(UTF_8));
            case BYTES -> out.insertBytes((byte[]) value);
            case SLICE -> out.insertBytes((SharedBytes) value);
            case WORDS -> ((ValueWords) value).write(out);
            case INTS -> {
                out.putUnsigned(((int[]) value).length);
                for (int element : (int[]) value) {
                    out.putSigned(element);
                }
            }
            case LONGS -> {
                out.putUnsigned(((long[]) value).length);
                for (long element : (long[]) value) {
                    out.putSigned(element);
                }
            }
        }
    }

    @Override
    public Object read(ByteSource in, int depth) {
        return switch (this) {
            case BOOLEAN -> in.below(2) == 1;
            case BYTE -> (byte) in.signed(Byte.MIN_VALUE, Byte.MAX_VALUE);
            case SHORT -> (short) in.signed(Short.MIN_VALUE, Short.MAX_VALUE);
            case CHAR -> (char) in.below(Character.MAX_VALUE + 1);
            case INT -> readInt(in);
            case LONG -> in.signed();
            case FLOAT -> Float.intBitsToFloat(readInt(in));
            case DOUBLE -> Double.longBitsToDouble(in.signed());
            case STRING -> new String(in.bytes(), UTF_8);
            case BYTES -> in.bytes();
            case SLICE -> in.slice();
            case WORDS -> ValueWords.read(in);
            case INTS -> {
                int[] elements = new int[in.count()];
                for (int i = 0; i < elements.length; i++) {
                    elements[i] = readInt(in);
                }
                yield elements;
            }
            case LONGS -> {
                long[] elements = new long[in.count()];
                for (int i = 0; i < elements.length; i++) {
                    elements[i] = in.signed();
                }
                yield elements;
            }
        };
    }

    @Override
    public Object absent() {
        return switch (this) {
            case BOOLEAN -> false;
            case BYTE -> (byte) 0;
            case SHORT -> (short) 0;
            case CHAR -> (char) 0;
            case INT -> 0;
            case LONG -> 0L;
            case FLOAT -> 0f;
            case DOUBLE -> 0d;
            case STRING -> "";
            case BYTES -> new byte[0];
            case SLICE -> SharedBytes.of(new byte[0], 0);
            case INTS -> new int[0];
            case LONGS -> new long[0];
            case WORDS -> new ValueWords(new int[0]);
        };
    }

    @Override
    public boolean isAbsent(Object value) {
        return switch (this) {
            case BOOLEAN -> !(Boolean) value;
            case BYTE, SHORT, INT, LONG -> ((Number) value).longValue() == 0;
            case STRING -> ((String) value).isEmpty();
            case SLICE -> ((SharedBytes) value).length() == 0;
            case WORDS -> ((ValueWords) value).array().length == 0;
            case CHAR, FLOAT, DOUBLE, BYTES, INTS, LONGS -> Objects.deepEquals(value, absent());
        };
    }

    private static int readInt(ByteSource in) {
        return (int) in.signed(Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
