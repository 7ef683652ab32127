package idem.reference;

import static idem.examples.common.Scramble.mix;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Input;
import idem.api.Program;
import idem.examples.fanout.Fanout;
import idem.examples.firehose.Firehose;
import idem.examples.hello.Hello;
import idem.examples.racy.Racy;
import idem.examples.stencil.Stencil;
import idem.examples.tally.Tally;
import idem.examples.tree.Tree;
import idem.verifier.refusal.RefusedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each example against a plain sequential computation. */
@Timeout(300)
class ExamplesTest {
    private static Map<String, String> resultsOf(Class<? extends Program> program, String... settings) {
        Ran ran = Ran.of(program, settings);
        assertThat(ran.report()).isEmpty();
        return ran.results();
    }

    @Test
    void hello() {
        assertThat(resultsOf(Hello.class)).isEqualTo(Map.of("hello.txt", "Hello, world!\n"));
    }

    @Test
    void racyIsRefused() {
        assertThatThrownBy(() -> Ran.of(Racy.class)).isInstanceOf(RefusedException.class);
    }

    @Test
    void tree() {
        int below = 100_003;
        BitSet primes = new BitSet();
        primes.set(2, below);
        for (int prime = 2; prime > 0; prime = primes.nextSetBit(prime + 1)) {
            for (int multiple = 2 * prime; multiple < below; multiple += prime) {
                primes.clear(multiple);
            }
        }
        assertThat(resultsOf(Tree.class, "below," + below, "leaf,37"))
                .containsEntry(
                        "primes.csv",
                        "count,sum\n" + primes.cardinality() + ","
                                + primes.stream().asLongStream().sum() + "\n");
    }

    @Test
    void fanout() {
        long checksum = 0;
        for (int holder = 0; holder < 3001; holder++) {
            checksum = mix(checksum + 77 + (byte) mix(mix(mix(0)) + holder % 77));
        }
        assertThat(resultsOf(Fanout.class, "holders,3001", "forwarders,1000", "value_bytes,77", "work,2"))
                .containsOnlyKeys("held.txt", "filled.txt", "fanout.csv")
                .containsEntry("fanout.csv", "holders,checksum\n3001," + checksum + "\n");
    }

    @Test
    void firehose() {
        long checksum = 0;
        for (int i = 0; i < 20_000; i++) {
            checksum = mix(checksum + i);
            if (i < 5_000 && i % 10 == 0) {
                checksum = mix(checksum + mix(i));
            }
        }
        assertThat(resultsOf(Firehose.class, "requests,20000", "futures,5000", "pass_every,10", "work,1"))
                .containsEntry("firehose.csv", "taken,checksum\n20500," + checksum + "\n");
    }

    @Test
    void tally() {
        record Posting(long time, long noise) {}
        List<Posting> postings = new ArrayList<>();
        int[] counts = {6_000, 2_000, 1_000, 3_000};
        for (int till = 0; till < counts.length; till++) {
            for (int i = 0; i < counts[till]; i++) {
                postings.add(new Posting(i * ((1L << 48) / counts[till]), mix(mix(till) + i)));
            }
        }
        postings.sort(Comparator.comparingLong(Posting::time));
        long[] balances = LongStream.range(0, (1 << 20) / Long.BYTES)
                .map(account -> mix(account))
                .toArray();
        long trail = 0;
        for (Posting posting : postings) {
            trail = mix(trail + (balances[(int) ((posting.noise >>> 10) % balances.length)] += posting.noise & 1023));
        }
        long checksum = Arrays.stream(balances).reduce(0, (sum, balance) -> mix(sum + balance));

        assertThat(resultsOf(Tally.class, "senders,4", "requests,12000", "state_mib,1", "reports,3"))
                .hasSize(4)
                .containsEntry("progress-000000012000.csv", "served,trail\n12000," + trail + "\n")
                .containsEntry("tally.csv", "served,trail,balances\n12000," + trail + "," + checksum + "\n");
    }

    @Test
    void stencil() {
        int width = 5;
        int height = 3;
        double[][] grid = new double[height][width];
        for (int i = 0; i < width * height; i++) {
            grid[i / width][i % width] = mix(i) >>> 54;
        }
        for (int step = 0; step < 25; step++) {
            double[][] next = new double[height][width];
            for (int y = 0; y < height; y++) {
                for (int x = 0; x < width; x++) {
                    double here = grid[y][x];
                    next[y][x] = here
                            + 0.01
                                    * ((grid[(y + height - 1) % height][x] - here)
                                            + (grid[y][(x + width - 1) % width] - here)
                                            + (grid[y][(x + 1) % width] - here)
                                            + (grid[(y + 1) % height][x] - here));
                }
            }
            grid = next;
        }
        String expected = Arrays.stream(grid)
                .map(row -> Arrays.stream(row).mapToObj(Double::toString).collect(Collectors.joining(",", "", "\n")))
                .collect(Collectors.joining());
        assertThat(resultsOf(Stencil.class, "width,5", "height,3", "steps,25", "report_every,10"))
                .containsOnlyKeys("step-000000010.csv", "step-000000020.csv", "step-000000025.csv")
                .containsEntry("step-000000025.csv", expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            idem.examples.hello.Hello       | ''
            idem.examples.tree.Tree         | below,50000 leaf,100
            idem.examples.fanout.Fanout     | holders,500
            idem.examples.firehose.Firehose | requests,3000
            idem.examples.tally.Tally       | requests,5000 state_mib,1
            idem.examples.stencil.Stencil   | width,4 height,4 steps,50
            """)
    void aPerturbedScheduleChangesNothing(Class<? extends Program> program, String settings) {
        assertSameWhenPerturbed(program, Ran.settings(settings.split(" ", -1)));
    }

    static void assertSameWhenPerturbed(Class<? extends Program> program, Input input) {
        Ran plain = Ran.of(Ran.reference(program, input));
        for (long seed = 1; seed <= 3; seed++) {
            Ran perturbed = Ran.of(Ran.reference(program, input).perturbed(seed));
            assertThat(perturbed.results()).as("results, seed %d", seed).isEqualTo(plain.results());
            assertThat(perturbed.outcome().receipt())
                    .as("receipt, seed %d", seed)
                    .isEqualTo(plain.outcome().receipt());
            assertThat(perturbed.outcome().report())
                    .as("report, seed %d", seed)
                    .isEqualTo(plain.outcome().report());
        }
    }
}
