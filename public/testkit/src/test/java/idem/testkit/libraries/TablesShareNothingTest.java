package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Column;
import idem.api.Future;
import idem.api.Idem;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Table;
import idem.api.TableWriter;
import idem.api.Wiring;
import idem.testkit.junit.Answer;
import idem.testkit.junit.SimulatedTest;
import idem.testkit.junit.Simulator;
import idem.verifier.MemoryInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tables' API writes to its caller's arrays, keeps them, and has objects that change. No object sees another's changes. */
class TablesShareNothingTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            byte[] KEPT = new byte[1]                                      | file().read(0, KEPT, 0, 1)
            Table KEPT = Table.open(file())                                | KEPT.next()
            TableWriter KEPT = TableWriter.of("t.csv", Column.int32("n"))  | KEPT.add(1)
            """)
    void aChangeToAConstantIsRefused(String constant, String change, @TempDir Path folder) throws IOException {
        String source = "package model; import idem.api.*; public class Main extends idem.corpus.Scenario {"
                + " static InputFile file() { return InputFile.of(\"t.csv\", new byte[] {'n'}); }"
                + " static final " + constant + "; public Object compute() { " + change + "; return 1; } }";
        assertThat(new Compiled(folder, source).refusals())
                .isNotEmpty()
                .allMatch(refusal -> refusal.startsWith("static-state"));
    }

    @SimulatedTest(schedules = 5)
    void eachObjectAndTaskFindsWhatItWasGiven(Simulator simulator) {
        Answer answer = simulator.run(Meddlers.class, MemoryInput.EMPTY);
        for (int meddler = 0; meddler < Meddlers.COUNT; meddler++) {
            assertThat(answer.text(meddler + ".txt"))
                    .isEqualTo("value 0 then 110, kept 0, buffer 0 then 110, task 0, constant 1, wired 1, n\n" + meddler
                            + "\n");
        }
    }

    /** Each looks at things that all were given, and then changes them. */
    public static final class Meddlers implements Program {
        static final int COUNT = 4;

        /** The false type hides from the check that its array is changed. */
        @SuppressWarnings("unchecked")
        private static final List<String> HIDDEN = (List<String>) (List<?>) List.of(new byte[1], new byte[1]);

        private static final byte[] ROWS = "n\n1\n".getBytes(UTF_8);

        public interface Source {
            Future<byte[]> zeros();
        }

        public interface Meddler {
            void meddle(Future<byte[]> large);
        }

        @Override
        public void wire(Wiring wiring) {
            Future<byte[]> large = wiring.create("source", Source.class, () -> Future.of(new byte[1 << 16]))
                    .zeros();
            Table rows = Table.open(file());
            TableWriter table = TableWriter.of("t.csv", Column.int32("n"));
            for (int i = 0; i < COUNT; i++) {
                int me = i;
                Publisher results = wiring.publisher(me + ".txt");
                wiring.create("meddler-" + me, Meddler.class, value -> {
                            rows.next();
                            table.add(me).endRow();
                            results.publish(
                                    me + ".txt",
                                    ofValue(value) + ofConstants() + ", wired " + rows.text("n") + ", "
                                            + new String(table.finish(), UTF_8));
                        })
                        .meddle(large);
            }
        }

        private static String ofValue(Future<byte[]> value) {
            byte[] target = value.get();
            String seen = "value " + target[0];
            file().read(0, target, 0, 1);
            byte[] first = new byte[1];
            InputFile.of("kept", value.get()).read(0, first, 0, 1);
            return seen + " then " + target[0] + ", kept " + first[0];
        }

        private static String ofConstants() {
            String seen = ", buffer " + buffer()[0];
            file().read(0, buffer(), 0, 1);
            Table constant = Table.open(InputFile.of("t.csv", ROWS));
            constant.next();
            return seen + " then " + buffer()[0] + ", task "
                    + Idem.task(Meddlers::inTask, 0).get() + ", constant " + constant.text("n");
        }

        private static Integer inTask(Integer unused) {
            int before = buffer()[0];
            file().read(0, buffer(), 0, 1);
            return before;
        }

        private static byte[] buffer() {
            List<?> buffers = HIDDEN;
            return (byte[]) buffers.getFirst();
        }

        private static InputFile file() {
            return InputFile.of("t.csv", "n\n1\n2\n3\n4\n".getBytes(UTF_8));
        }
    }
}
