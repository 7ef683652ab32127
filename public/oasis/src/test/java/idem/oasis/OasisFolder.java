package idem.oasis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.reference.Reference;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** An input for {@code oasis}, which runs under the ordinary check. In tables and results, a space ends a row. */
final class OasisFolder {
    static final String PROFILES =
            "profile_id,calcrule_id,deductible1,deductible2,deductible3,attachment1,limit1,share1,share2,share3 ";

    final Map<String, byte[]> files = new HashMap<>();

    record Results(Map<String, byte[]> files) {
        byte[] bytes(String name) {
            return Objects.requireNonNull(files.get(name), name);
        }

        /** {@return a table's rows without its header, and its numbers without the zeros at their ends} */
        String rows(String name) {
            String text = new String(bytes(name + ".csv"), UTF_8);
            return text.substring(text.indexOf('\n') + 1)
                    .replaceAll("\\.0+\\b|(\\.\\d*[1-9])0+\\b", "$1")
                    .strip()
                    .replace('\n', ' ');
        }
    }

    /** {@return the numbers in little-endian order, each as an int, a long or a float according to its class} */
    static byte[] binary(Number... numbers) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * numbers.length).order(ByteOrder.LITTLE_ENDIAN);
        for (Number number : numbers) {
            switch (number) {
                case Integer whole -> bytes.putInt(whole);
                case Long whole -> bytes.putLong(whole);
                default -> bytes.putFloat(number.floatValue());
            }
        }
        return Arrays.copyOf(bytes.array(), bytes.position());
    }

    void table(String name, String rows) {
        text(name + ".csv", rows.strip().replaceAll("\\s+", "\n"));
    }

    void text(String file, String text) {
        text(file, text, UTF_8);
    }

    void text(String file, String text, Charset encoding) {
        files.put(file, text.getBytes(encoding));
    }

    String text(String file) {
        return new String(Objects.requireNonNull(files.get(file), file), UTF_8);
    }

    void addRow(String file, String row) {
        text(file, text(file) + "\n" + row);
    }

    Results run() throws Exception {
        Map<String, byte[]> results = new ConcurrentHashMap<>();
        Outcome outcome =
                Reference.run(Verifier.check(ProgramSource.ofClass(Oasis.class), new MemoryInput(files)), results::put);
        assertThat(outcome.report()).isEmpty();
        return new Results(results);
    }

    /** {@return what the wiring prints} */
    String printed() throws Exception {
        PrintStream original = System.err;
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        System.setErr(new PrintStream(text, true, UTF_8));
        try {
            var _ = Verifier.check(ProgramSource.ofClass(Oasis.class), new MemoryInput(files));
        } finally {
            System.setErr(original);
        }
        return text.toString(UTF_8);
    }

    void assertRefused(String message) {
        assertThatThrownBy(this::run).hasMessageContaining(message);
    }
}
