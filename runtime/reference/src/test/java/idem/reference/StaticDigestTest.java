package idem.reference;

import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Snapshots name constants by number, so a node on which hashing is hot must count them as any other does. */
class StaticDigestTest {
    public static final class Salted extends Scenario {
        static final MessageDigest SHA = sha();
        static final byte[] SALT = SHA.digest(new byte[] {1});

        @Override
        public Object compute() {
            return SALT[0];
        }
    }

    @Test
    void constantsAreNumberedAlikeBeforeAndAfterTheDigestIsCompiled() throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-XX:CompileCommand=quiet",
                        "-XX:CompileCommand=BackgroundCompilation,sun.security.provider.*::*,false",
                        "-cp",
                        System.getProperty("java.class.path"),
                        StaticDigestTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        List<String> counts = jvm.inputReader().readAllLines();

        assertThat(jvm.waitFor()).isZero();
        assertThat(counts).containsExactly(counts.getFirst(), counts.getFirst());
    }

    public static void main(String[] arguments) {
        System.out.println(countConstants());
        for (int i = 0; i < 50_000; i++) {
            var _ = sha().digest(new byte[] {1});
        }
        System.out.println(countConstants());
    }

    private static int countConstants() {
        return Verifier.check(ProgramSource.ofClass(Salted.class), MemoryInput.EMPTY)
                .statics()
                .size();
    }

    private static MessageDigest sha() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
