package idem.codecs;

import static org.assertj.core.api.Assertions.assertThatCode;

import idem.api.InputFile;
import idem.api.Table;
import idem.bugs.OpenBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

class NewerEncodingTest {
    /** Thrift's byte for a number that no encoding has yet. */
    private static final byte UNKNOWN = 2 * 40;

    @Test
    @OpenBug(name = "parquet-new-encoding-called-damaged", symptom = "the footer of this Parquet file is damaged")
    void anUnknownEncodingOfOneColumnLeavesTheOthersReadable() throws IOException {
        byte[] file = Files.readAllBytes(Path.of("src/test/files/pyarrow-snappy.parquet"));
        byte[] footer = Footers.bytesOf(InputFile.of("t.parquet", file));
        int place = Arrays.mismatch(withEncoding(footer, Encoding.PLAIN), withEncoding(footer, Encoding.RLE));
        file[file.length - 8 - footer.length + place] = UNKNOWN;

        assertThatCode(() -> Table.open(InputFile.of("t.parquet", file)).next()).doesNotThrowAnyException();
    }

    private static byte[] withEncoding(byte[] footer, Encoding encoding) throws IOException {
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(footer));
        var lastColumn = metadata.getRow_groups().getFirst().getColumns().getLast();
        lastColumn.getMeta_data().getEncoding_stats().getFirst().setEncoding(encoding);
        var bytes = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata, bytes);
        return bytes.toByteArray();
    }
}
