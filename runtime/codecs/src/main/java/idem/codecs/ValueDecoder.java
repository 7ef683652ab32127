package idem.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.InvalidInputException;
import idem.api.spi.Field;
import idem.api.spi.Field.Kind;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.io.api.Binary;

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

    void decode(Encoding encoding, ByteBuffer content, int count, PageArrays into) throws IOException {
        if (encoding != Encoding.PLAIN || !copy(content, count, into)) {
            read(encoding, content, count, into);
        }
        if (field.kind() == Kind.UNSIGNED) {
            makeUnsigned(count, into);
        }
    }

    /** {@return false if the values are not numbers} */
    private boolean copy(ByteBuffer content, int count, PageArrays into) {
        int start = content.position();
        switch (field.storage()) {
            case Field.INT64 -> content.asLongBuffer().get(into.longs(), 0, count);
            case Field.DOUBLE -> content.asDoubleBuffer().get(into.doubles(), 0, count);
            case Field.INT32 -> {
                long[] longs = into.longs();
                for (int at = 0; at < count; at++) {
                    longs[at] = content.getInt(start + at * Integer.BYTES);
                }
            }
            case Field.FLOAT -> {
                double[] doubles = into.doubles();
                for (int at = 0; at < count; at++) {
                    doubles[at] = content.getFloat(start + at * Float.BYTES);
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void read(Encoding encoding, ByteBuffer content, int count, PageArrays into) throws IOException {
        ValuesReader reader = org.apache.parquet.column.Encoding.valueOf(encoding.name())
                .getValuesReader(Schemas.descriptorOf(field), ValuesType.VALUES);
        reader.initFromPage(count, ByteBufferInputStream.wrap(content.slice()));
        switch (field.storage()) {
            case Field.BOOLEAN -> fill(into.longs(), count, () -> reader.readBoolean() ? 1 : 0);
            case Field.INT32 -> fill(into.longs(), count, reader::readInteger);
            case Field.INT64 -> fill(into.longs(), count, reader::readLong);
            case Field.FLOAT -> fill(into.doubles(), count, reader::readFloat);
            case Field.DOUBLE -> fill(into.doubles(), count, reader::readDouble);
            default -> {
                if (field.kind() == Kind.DECIMAL && field.precision() > 0 && field.precision() <= DIGITS_IN_A_LONG) {
                    fill(into.longs(), count, () -> unscaled(reader.readBytes()));
                } else {
                    var objects = into.objects();
                    for (int at = 0; at < count; at++) {
                        objects[at] = objectOf(reader.readBytes().getBytes());
                    }
                }
            }
        }
    }

    private static long unscaled(Binary decimal) {
        if (decimal.length() > Long.BYTES) {
            return new BigInteger(decimal.getBytes()).longValueExact();
        }
        ByteBuffer bytes = decimal.toByteBuffer();
        long value = bytes.get();
        while (bytes.hasRemaining()) {
            value = value << Byte.SIZE | Byte.toUnsignedInt(bytes.get());
        }
        return value;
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
                if (day < -JULIAN_DAY_OF_1970) {
                    throw new InvalidInputException(
                            file,
                            "the column " + field.name()
                                    + " has a timestamp beyond the range of INT96; save it in microseconds");
                }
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

    private void makeUnsigned(int count, PageArrays into) {
        long[] longs = into.longs();
        long signs = 0;
        for (int at = 0; at < count; at++) {
            longs[at] = field.storage() == Field.INT32 ? Integer.toUnsignedLong((int) longs[at]) : longs[at];
            signs |= longs[at];
        }
        if (signs < 0) {
            var objects = into.objects();
            for (int at = 0; at < count; at++) {
                objects[at] = new BigDecimal(Long.toUnsignedString(longs[at]));
            }
        }
    }

    private static void fill(long[] longs, int count, LongSupplier next) {
        for (int at = 0; at < count; at++) {
            longs[at] = next.getAsLong();
        }
    }

    private static void fill(double[] doubles, int count, DoubleSupplier next) {
        for (int at = 0; at < count; at++) {
            doubles[at] = next.getAsDouble();
        }
    }
}
