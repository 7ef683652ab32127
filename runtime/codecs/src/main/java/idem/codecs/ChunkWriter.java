package idem.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.spi.Field;
import idem.api.spi.TableCodecs.EncodedGroup;
import idem.api.spi.Values;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.factory.DefaultV1ValuesWriterFactory;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;

/** Writes one column of a row group: pages of version 1 in Snappy, with checksums, and a dictionary where that is smaller. */
final class ChunkWriter {
    private static final int PAGE_ROWS = 1 << 15;
    private static final int PAGE_BYTES = 1 << 20;

    /** The default factory keeps its settings in a static field, which any other user of the library would change. */
    private static final ParquetProperties PROPERTIES = ParquetProperties.builder()
            .withValuesWriterFactory(new DefaultV1ValuesWriterFactory())
            .build();

    private final Field field;
    private final Values column;
    private final ValuesWriter flags;
    private final ValuesWriter values;
    private final Extremes extremes;

    /** The library's own writer lists these in the order of their identity hashes. */
    private final Set<Encoding> encodings = EnumSet.of(Encoding.RLE);

    private long unpackedBytes;

    private ChunkWriter(Field field, Values column) {
        ColumnDescriptor descriptor = Schemas.descriptorOf(field);
        this.field = field;
        this.column = column;
        this.flags = PROPERTIES.newDefinitionLevelWriter(descriptor);
        this.values = PROPERTIES.newValuesWriter(descriptor);
        this.extremes = new Extremes(field);
    }

    static EncodedGroup writeGroup(List<Field> fields, List<Values> columns, int rows, long position)
            throws IOException {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        List<ColumnChunk> chunks = new ArrayList<>();
        long unpackedBytes = 0;
        for (int at = 0; at < fields.size(); at++) {
            ColumnMetaData chunk = new ChunkWriter(fields.get(at), columns.get(at)).write(rows, content, position);
            chunks.add(new ColumnChunk(0).setMeta_data(chunk));
            unpackedBytes += chunk.getTotal_uncompressed_size();
        }
        RowGroup group = new RowGroup(chunks, unpackedBytes, rows)
                .setFile_offset(position)
                .setTotal_compressed_size(content.size());
        return new EncodedGroup(content.toByteArray(), Footers.describe(group));
    }

    private ColumnMetaData write(int rows, ByteArrayOutputStream group, long groupStart) throws IOException {
        ByteArrayOutputStream pages = new ByteArrayOutputStream();
        for (int row = 0; row < rows; ) {
            int first = row;
            while (row < rows && row - first < PAGE_ROWS && values.getBufferedSize() < PAGE_BYTES) {
                add(row++);
            }
            // The encoding is settled only once the bytes have been asked for.
            BytesInput content = BytesInput.concat(flags.getBytes(), values.getBytes());
            DataPageHeader header =
                    new DataPageHeader(row - first, used(values.getEncoding()), Encoding.RLE, Encoding.RLE);
            writePage(new PageHeader().setType(PageType.DATA_PAGE).setData_page_header(header), content, pages);
            flags.reset();
            values.reset();
        }
        long start = groupStart + group.size();
        DictionaryPage dictionary = values.toDictPageAndClose();
        if (dictionary != null) {
            var header = new DictionaryPageHeader(dictionary.getDictionarySize(), used(dictionary.getEncoding()));
            writePage(
                    new PageHeader().setType(PageType.DICTIONARY_PAGE).setDictionary_page_header(header),
                    dictionary.getBytes(),
                    group);
        }
        long dataStart = groupStart + group.size();
        pages.writeTo(group);
        ColumnMetaData chunk = new ColumnMetaData(
                        Type.findByValue(field.storage()),
                        List.copyOf(encodings),
                        List.of(field.name()),
                        CompressionCodec.SNAPPY,
                        rows,
                        unpackedBytes,
                        groupStart + group.size() - start,
                        dataStart)
                .setStatistics(extremes.statistics());
        return dictionary == null ? chunk : chunk.setDictionary_page_offset(start);
    }

    private void add(int row) {
        flags.writeInteger(column.isNull(row) ? 0 : 1);
        if (column.isNull(row)) {
            extremes.addNull();
            return;
        }
        switch (field.storage()) {
            case Field.BOOLEAN -> values.writeBoolean(column.longs()[row] != 0);
            case Field.INT32 -> values.writeInteger((int) extremes.add(column.longs()[row]));
            case Field.INT64 -> values.writeLong(extremes.add(column.longs()[row]));
            case Field.FLOAT -> values.writeFloat(withOneNan((float) extremes.add(column.doubles()[row])));
            case Field.DOUBLE -> values.writeDouble(withOneNan(extremes.add(column.doubles()[row])));
            default -> {
                Object value = Objects.requireNonNull(column.objects()[row]);
                values.writeBytes(Binary.fromConstantByteArray(
                        value instanceof BigDecimal decimal
                                ? widened(decimal)
                                : extremes.add(((String) value).getBytes(UTF_8))));
            }
        }
    }

    /** The library writes a NaN's own bits, which depend on the processor and on what the JIT has compiled. */
    private static double withOneNan(double value) {
        return Double.longBitsToDouble(Double.doubleToLongBits(value));
    }

    private static float withOneNan(float value) {
        return Float.intBitsToFloat(Float.floatToIntBits(value));
    }

    private byte[] widened(BigDecimal decimal) {
        byte[] digits = decimal.unscaledValue().toByteArray();
        byte[] wide = new byte[field.width()];
        Arrays.fill(wide, (byte) (decimal.signum() < 0 ? -1 : 0));
        System.arraycopy(digits, 0, wide, wide.length - digits.length, digits.length);
        return wide;
    }

    private Encoding used(org.apache.parquet.column.Encoding encoding) {
        Encoding stored = Encoding.valueOf(encoding.name());
        encodings.add(stored);
        return stored;
    }

    private void writePage(PageHeader header, BytesInput content, ByteArrayOutputStream out) throws IOException {
        ByteArrayOutputStream unpacked = new ByteArrayOutputStream(Math.toIntExact(content.size()));
        content.writeAllTo(unpacked);
        byte[] body = Compression.snappy(unpacked.toByteArray());
        int start = out.size();
        Util.writePageHeader(
                header.setUncompressed_page_size(unpacked.size())
                        .setCompressed_page_size(body.length)
                        .setCrc(PageReader.checksum(body)),
                out);
        unpackedBytes += (long) out.size() - start + unpacked.size();
        out.writeBytes(body);
    }
}
