package idem.codecs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.spi.Values;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;

class ValueDecoderTest {
    /** Spark's count of microseconds wraps round after about the year 287,500. */
    @Test
    void aTimestampWithANegativeJulianDayIsRefused() {
        var decoder = new ValueDecoder("t.parquet", Schemas.fieldOf(new SchemaElement("until").setType(Type.INT96)));
        ByteBuffer value =
                ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, -105_862_232);

        assertThatThrownBy(() -> decoder.decode(Encoding.PLAIN, value, 1, new PageArrays(Values.none(), 1)))
                .hasMessageContaining("the column until has a timestamp beyond the range of INT96");
    }
}
