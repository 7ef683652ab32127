package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DeepWaitTest {
    private static final int WALKERS = 6;
    private static final int DEPTH = 29_000;

    /** It answers only once every walker is at the bottom of its recursion, so all of them block there together. */
    public interface Gate extends Merged {
        Future<Integer> pass(int key);
    }

    public static final class Walkers implements Program {
        @Override
        public void wire(Wiring wiring) {
            Gate gate = wiring.create("gate", Gate.class, Future::of);
            for (int i = 0; i < WALKERS; i++) {
                Publisher results = wiring.publisher("walker" + i);
                String name = "walker" + i;
                wiring.create(name, Runnable.class, () -> {
                            int first = walk(gate, DEPTH, 0);
                            int second = walk(gate, DEPTH, 1);
                            results.publish(name, first + " " + second);
                        })
                        .run();
            }
        }

        private static int walk(Gate gate, int depth, int key) {
            if (depth > 0) {
                return 1 + walk(gate, depth - 1, key);
            }
            Future<Integer> passed = gate.pass(key);
            gate.mark(key + 1);
            return passed.get();
        }
    }

    @Test
    void moreObjectsThanCoresWaitDeepInARecursionWithASmallHeap() throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+UseG1GC",
                        "-XX:ActiveProcessorCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DeepWaitTest.class.getName())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(jvm.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).contains("29000 29001;".repeat(WALKERS));
        } finally {
            jvm.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        Reference.run(
                Verifier.check(ProgramSource.ofClass(Walkers.class), MemoryInput.EMPTY),
                (_, result) -> System.out.print(new String(result, UTF_8) + ";"));
    }
}
