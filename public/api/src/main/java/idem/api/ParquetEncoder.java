package idem.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import idem.api.spi.Field;
import idem.api.spi.TableCodecs;
import idem.api.spi.TableCodecs.EncodedGroup;
import idem.api.spi.Values;
import java.util.ArrayList;
import java.util.List;

/** Writes each batch as a row group, and keeps only what the footer must say of it. */
final class ParquetEncoder implements TableWriter.Encoder {
    private final List<Field> fields;
    private final List<byte[]> groupDescriptions = new ArrayList<>();
    private long position = Parquet.MAGIC.length();

    ParquetEncoder(List<Field> fields) {
        this.fields = fields;
    }

    @Override
    public int rowsInABatch() {
        return 1 << 17;
    }

    @Override
    public byte[] start() {
        return Parquet.MAGIC.getBytes(US_ASCII);
    }

    @Override
    public byte[] encode(List<Values> columns, int rows) {
        EncodedGroup group = TableCodecs.get().writeGroup(fields, columns, rows, position);
        groupDescriptions.add(group.description());
        position += group.content().length;
        return group.content();
    }

    @Override
    public byte[] end() {
        return TableCodecs.get().writeFooter(fields, groupDescriptions);
    }
}
