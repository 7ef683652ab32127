package idem.cluster.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.ports.BucketRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class UnpackerTest {
    private final ByteArrayOutputStream object = new ByteArrayOutputStream();
    private final Unpacker unpacker = new Unpacker(
            (_, start, length) -> Arrays.copyOfRange(object.toByteArray(), (int) start, (int) start + length));

    @Test
    void anyNumberOfEmptyMembersIsPassed() throws IOException {
        append("before");
        for (int member = 0; member < 100_000; member++) {
            append("");
        }
        append("after");

        assertThat(read(4, 5)).isEqualTo("reaft");
        assertThat(read(9, 2)).isEqualTo("er");
        assertThat(read(0, 11)).isEqualTo("beforeafter");
    }

    @Test
    void aRangePastTheEndIsRefused() throws IOException {
        append("short");

        assertThatThrownBy(() -> read(3, 3)).hasMessageContaining("s3://runs/in.gz no longer unpacks as it did");
    }

    private void append(String text) throws IOException {
        try (var member = new GZIPOutputStream(object)) {
            member.write(text.getBytes(UTF_8));
        }
    }

    private String read(long start, int length) throws IOException {
        byte[] bytes = new byte[length];
        unpacker.read(new BucketRange("runs", "in.gz", "tag", "", start, object.size()), bytes);
        return new String(bytes, UTF_8);
    }
}
