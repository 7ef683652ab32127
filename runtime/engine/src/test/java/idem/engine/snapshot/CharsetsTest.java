package idem.engine.snapshot;

import static idem.engine.snapshot.NoExternals.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.heap.StaticObjects;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Reader;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CharsetsTest {
    private static final StaticObjects STATICS = StaticObjects.of(new TreeMap<>(), CharsetsTest.class.getClassLoader());

    static Collection<Charset> charsets() {
        return Charset.availableCharsets().values();
    }

    @ParameterizedTest
    @MethodSource("charsets")
    void aRestoredReaderOrWriterGoesOnAsItsOriginal(Charset charset) throws IOException {
        byte[] noise = new byte[20_000];
        new Random(1).nextBytes(noise);
        Reader reader = new InputStreamReader(new ByteArrayInputStream(noise), charset);
        var _ = reader.read();

        assertThat(((Reader) restored(reader)).readAllAsString()).isEqualTo(reader.readAllAsString());
        if (charset.canEncode()) {
            var bytes = new ByteArrayOutputStream();
            Object[] pipe = {new OutputStreamWriter(bytes, charset).append('あ'), bytes};
            assertThat(written((Object[]) restored(pipe), noise)).isEqualTo(written(pipe, noise));
        }
    }

    private static byte[] written(Object[] pipe, byte[] noise) throws IOException {
        ((Writer) pipe[0]).append(new String(noise, StandardCharsets.UTF_16)).close();
        return ((ByteArrayOutputStream) pipe[1]).toByteArray();
    }

    private static Object restored(Object state) {
        var out = new ImageWriter(STATICS);
        out.writeGraph(state, NONE);
        return Objects.requireNonNull(
                new ImageReader(STATICS, List.of(out.finish().blob())).readGraph(NONE));
    }
}
