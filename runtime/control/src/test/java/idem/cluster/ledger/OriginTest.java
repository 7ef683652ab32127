package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.verifier.program.Originals;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

/** Which submissions are of the program of a run that an earlier build recorded without a {@link ProgramDigest}. */
class OriginTest {
    private static final Originals CLASSES = new Originals("Model", new TreeMap<>(), List.of());

    @Test
    void anEqualJarTellsOnlyIfItHoldsAllTheProgram() throws IOException {
        byte[] alone = jar("Manifest-Version: 1.0\n");
        byte[] withLibrary = jar("Manifest-Version: 1.0\nClass-Path: rates.jar\n");

        assertThat(recorded(alone).hasProgramOf(submitted(alone, "other"))).isTrue();
        assertThat(recorded(withLibrary).hasProgramOf(submitted(alone, "other")))
                .isFalse();
        assertThat(recorded(withLibrary).hasProgramOf(submitted(withLibrary, "other")))
                .isFalse();
    }

    @Test
    void anExampleIsToldByItsClassesAndNotByItsName() {
        byte[] none = {};

        assertThat(recorded(none).hasProgramOf(submitted(none, "other"))).isFalse();
        assertThat(recorded(none).hasProgramOf(submitted(none, "code"))).isTrue();
    }

    private static Origin recorded(byte[] jar) {
        return origin(jar, "code", "old");
    }

    private static Origin submitted(byte[] jar, String code) {
        return origin(jar, code, "new").with(ProgramDigest.of(CLASSES, jar));
    }

    private static Origin origin(byte[] jar, String code, String build) {
        var blob = new BlobRef(Sha256.of(jar), jar.length, List.of());
        return new Origin("model", blob, code, blob, "25", build, 0);
    }

    private static byte[] jar(String manifest) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes)) {
            zip.putNextEntry(new ZipEntry("Model.class"));
            zip.putNextEntry(new ZipEntry(JarFile.MANIFEST_NAME));
            zip.write(manifest.getBytes(StandardCharsets.UTF_8));
        }
        return bytes.toByteArray();
    }
}
