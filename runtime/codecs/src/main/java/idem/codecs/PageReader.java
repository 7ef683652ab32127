package idem.codecs;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.spi.Field;
import idem.api.spi.TableCodecs.Chunk;
import idem.api.spi.TableCodecs.Page;
import idem.api.spi.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

//   version 1:  header | compressed( length of the null flags, in 4 bytes | null flags | values )
//   version 2:  header | null flags | compressed( values )
/** Reads one page of a column that is not nested. Only an optional one has null flags. */
final class PageReader {
    /** A page may be larger only if the footer agrees, so that one damaged number does not fill the heap. */
    private static final int SURELY_SMALL_BYTES = 1 << 24;

    private final InputFile file;
    private final Field field;
    private final Chunk chunk;
    private final Page previous;
    private final CompressionCodec codec;
    private final ValueDecoder decoder;

    PageReader(InputFile file, Field field, Chunk chunk, Page previous) {
        this.file = file;
        this.field = field;
        this.chunk = chunk;
        this.previous = previous;
        this.codec = CompressionCodec.findByValue(chunk.compression());
        this.decoder = new ValueDecoder(file.name(), field);
    }

    Page read(long rowsLeft) throws IOException {
        if (!Compression.READABLE.contains(codec)) {
            throw new InvalidInputException(
                    file.name(),
                    "the column " + field.name() + " is compressed with " + codec
                            + ", which can't be read; save it with Snappy, Zstandard or gzip");
        }
        FileRange in = new FileRange(file, previous.end(), chunk.end());
        PageHeader header = Util.readPageHeader(in);
        byte[] body = in.rest(header.getCompressed_page_size());
        int length = header.getUncompressed_page_size();
        require(length <= Math.max(chunk.unpackedBytes(), SURELY_SMALL_BYTES));
        require(!header.isSetCrc() || header.getCrc() == checksum(body));
        return switch (header.getType()) {
            case DICTIONARY_PAGE -> {
                int count = header.getDictionary_page_header().getNum_values();
                require(count <= (long) length * Byte.SIZE);
                Values dictionary = decoder.decode(Encoding.PLAIN, unpacked(body, 0, length, true), count);
                yield new Page(0, previous.values(), dictionary, in.position());
            }
            case DATA_PAGE -> {
                DataPageHeader data = header.getData_page_header();
                ByteBuffer content = unpacked(body, 0, length, true);
                require(!field.optional() || data.getDefinition_level_encoding() == Encoding.RLE);
                int flagBytes = field.optional() ? content.getInt() : 0;
                ByteBuffer flags = content.slice(content.position(), flagBytes);
                content.position(content.position() + flagBytes);
                yield dataPage(data.getNum_values(), rowsLeft, flags, data.getEncoding(), content, in.position());
            }
            case DATA_PAGE_V2 -> {
                DataPageHeaderV2 data = header.getData_page_header_v2();
                ByteBuffer flags = ByteBuffer.wrap(
                        body, data.getRepetition_levels_byte_length(), data.getDefinition_levels_byte_length());
                ByteBuffer content = unpacked(body, flags.limit(), length - flags.limit(), data.isIs_compressed());
                yield dataPage(data.getNum_values(), rowsLeft, flags, data.getEncoding(), content, in.position());
            }
            case INDEX_PAGE -> new Page(0, previous.values(), previous.dictionary(), in.position());
        };
    }

    static int checksum(byte[] body) {
        CRC32 checksum = new CRC32();
        checksum.update(body);
        return (int) checksum.getValue();
    }

    private Page dataPage(int rows, long rowsLeft, ByteBuffer flags, Encoding encoding, ByteBuffer content, long end)
            throws IOException {
        require(rows >= 0 && rows <= rowsLeft);
        boolean[] nulls = {};
        int count = rows;
        if (field.optional() && rows > 0 && !Runs.allPresent(flags, rows)) {
            int[] present = Runs.decode(flags, 1, rows);
            nulls = new boolean[rows];
            count = 0;
            for (int row = 0; row < rows; row++) {
                nulls[row] = present[row] == 0;
                count += nulls[row] ? 0 : 1;
            }
        }
        Values values;
        if (count == 0) {
            values = Values.none();
        } else if (encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY) {
            int bits = content.get();
            values = lookUp(previous.dictionary(), Runs.decode(content, bits, count), count);
        } else {
            values = decoder.decode(encoding, content, count);
        }
        return new Page(rows, count == rows ? values : withNulls(values, nulls), previous.dictionary(), end);
    }

    private static Values lookUp(Values dictionary, int[] indexes, int count) throws IOException {
        long[] fromLongs = dictionary.longs();
        double[] fromDoubles = dictionary.doubles();
        long[] longs = new long[fromLongs.length > 0 ? count : 0];
        double[] doubles = new double[fromDoubles.length > 0 ? count : 0];
        Object[] objects = new Object[dictionary.objects().length > 0 ? count : 0];
        require(longs.length + doubles.length + objects.length > 0);
        for (int at = 0; at < longs.length; at++) {
            longs[at] = fromLongs[indexes[at]];
        }
        for (int at = 0; at < doubles.length; at++) {
            doubles[at] = fromDoubles[indexes[at]];
        }
        for (int at = 0; at < objects.length; at++) {
            objects[at] = dictionary.objects()[indexes[at]];
        }
        return new Values(longs, doubles, objects, new boolean[0]);
    }

    /** {@return the values moved to their rows} */
    private static Values withNulls(Values dense, boolean[] nulls) {
        long[] longs = new long[dense.longs().length > 0 ? nulls.length : 0];
        double[] doubles = new double[dense.doubles().length > 0 ? nulls.length : 0];
        Object[] objects = new Object[dense.objects().length > 0 ? nulls.length : 0];
        for (int row = 0, next = 0; row < longs.length; row++) {
            longs[row] = nulls[row] ? Values.NULL_LONG : dense.longs()[next++];
        }
        for (int row = 0, next = 0; row < doubles.length; row++) {
            doubles[row] = nulls[row] ? Double.NaN : dense.doubles()[next++];
        }
        for (int row = 0, next = 0; row < objects.length; row++) {
            objects[row] = nulls[row] ? null : dense.objects()[next++];
        }
        return new Values(longs, doubles, objects, nulls);
    }

    private ByteBuffer unpacked(byte[] body, int start, int length, boolean compressed) throws IOException {
        ByteBuffer content = compressed && codec != CompressionCodec.UNCOMPRESSED && length != 0
                ? ByteBuffer.wrap(Compression.unpack(codec, body, start, length))
                : ByteBuffer.wrap(body, start, length);
        return content.order(ByteOrder.LITTLE_ENDIAN);
    }

    private static void require(boolean sound) throws IOException {
        if (!sound) {
            throw new IOException("the page contradicts itself");
        }
    }
}
