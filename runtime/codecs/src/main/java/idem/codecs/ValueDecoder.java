package idem.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.InvalidInputException;
import idem.api.spi.Field;
import idem.api.spi.Field.Kind;
import idem.api.spi.Values;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.Encoding;

/** Decodes the values of a page that has no dictionary's indexes. Plain numbers are copied, and the library does the rest. */
final class ValueDecoder {
    private static final long JULIAN_DAY_OF_1970 = 2_440_588;
    private static final long SECONDS_IN_A_DAY = 86_400;
    private static final int DIGITS_IN_A_LONG = 18;

    private final String file;
    private final Field field;

    ValueDecoder(String file, Field field) {
        this.file = file;
        this.field = field;
    }

    Values decode(Encoding encoding, ByteBuffer content, int count) throws IOException {
        boolean numbers = switch (field.storage()) {
            case Field.INT32, Field.INT64, Field.FLOAT, Field.DOUBLE -> true;
            default -> false;
        };
        Values values = numbers && encoding == Encoding.PLAIN ? copy(content, count) : read(encoding, content, count);
        return field.kind() == Kind.UNSIGNED ? unsigned(values.longs()) : values;
    }

    private Values copy(ByteBuffer content, int count) {
        int start = content.position();
        if (field.storage() == Field.DOUBLE) {
            double[] doubles = new double[count];
            content.asDoubleBuffer().get(doubles);
            return of(doubles);
        } else if (field.storage() == Field.FLOAT) {
            double[] doubles = new double[count];
            for (int at = 0; at < count; at++) {
                doubles[at] = content.getFloat(start + at * Float.BYTES);
            }
            return of(doubles);
        }
        long[] longs = new long[count];
        if (field.storage() == Field.INT64) {
            content.asLongBuffer().get(longs);
        } else {
            for (int at = 0; at < count; at++) {
                longs[at] = content.getInt(start + at * Integer.BYTES);
            }
        }
        return of(longs);
    }

    private Values read(Encoding encoding, ByteBuffer content, int count) throws IOException {
        ValuesReader reader = org.apache.parquet.column.Encoding.valueOf(encoding.name())
                .getValuesReader(Schemas.descriptorOf(field), ValuesType.VALUES);
        reader.initFromPage(count, ByteBufferInputStream.wrap(content.slice()));
        return switch (field.storage()) {
            case Field.BOOLEAN -> longs(count, _ -> reader.readBoolean() ? 1 : 0);
            case Field.INT32 -> longs(count, _ -> reader.readInteger());
            case Field.INT64 -> longs(count, _ -> reader.readLong());
            case Field.FLOAT -> doubles(count, _ -> reader.readFloat());
            case Field.DOUBLE -> doubles(count, _ -> reader.readDouble());
            default ->
                field.kind() == Kind.DECIMAL && field.precision() > 0 && field.precision() <= DIGITS_IN_A_LONG
                        ? longs(count, _ -> new BigInteger(reader.readBytes().getBytes()).longValueExact())
                        : objects(count, _ -> objectOf(reader.readBytes().getBytes()));
        };
    }

    private Object objectOf(byte[] bytes) {
        return switch (field.kind()) {
            case DECIMAL -> new BigDecimal(new BigInteger(bytes), field.scale());
            case UUID ->
                new UUID(
                                ByteBuffer.wrap(bytes).getLong(),
                                ByteBuffer.wrap(bytes).getLong(Long.BYTES))
                        .toString();
            case TIMESTAMP -> {
                ByteBuffer int96 = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
                long day = int96.getInt(Long.BYTES) - JULIAN_DAY_OF_1970;
                yield Instant.ofEpochSecond(day * SECONDS_IN_A_DAY, int96.getLong(0));
            }
            default -> text(bytes);
        };
    }

    private String text(byte[] bytes) {
        String text = new String(bytes, UTF_8);
        if (text.indexOf('\uFFFD') >= 0 && !Arrays.equals(text.getBytes(UTF_8), bytes)) {
            throw new InvalidInputException(
                    file, "the column " + field.name() + " holds bytes that are not UTF-8; save it as text");
        }
        return text;
    }

    private Values unsigned(long[] longs) {
        if (field.storage() == Field.INT32) {
            Arrays.setAll(longs, at -> Integer.toUnsignedLong((int) longs[at]));
        }
        return Arrays.stream(longs).allMatch(value -> value >= 0)
                ? of(longs)
                : objects(longs.length, at -> new BigDecimal(Long.toUnsignedString(longs[at])));
    }

    private static Values longs(int count, IntToLongFunction value) {
        long[] longs = new long[count];
        Arrays.setAll(longs, value);
        return of(longs);
    }

    private static Values doubles(int count, IntToDoubleFunction value) {
        double[] doubles = new double[count];
        Arrays.setAll(doubles, value);
        return of(doubles);
    }

    private static Values objects(int count, IntFunction<Object> value) {
        Object[] objects = new Object[count];
        Arrays.setAll(objects, value);
        return new Values(new long[0], new double[0], objects, new boolean[0]);
    }

    private static Values of(long[] longs) {
        return new Values(longs, new double[0], new Object[0], new boolean[0]);
    }

    private static Values of(double[] doubles) {
        return new Values(new long[0], doubles, new Object[0], new boolean[0]);
    }
}
