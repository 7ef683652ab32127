package idem.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Column;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.TableWriter;
import idem.api.Wiring;
import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.shard.Tuning;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A result that is written in pieces is saved whole and once, with the reference's bytes. */
class AppendedResultsTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 150);
    private static final int CHUNK_BYTES = 4 << 10;

    @Test
    void everyScheduleKeepsEveryPromise() {
        Campaign campaign =
                Campaign.run(Scribes.workload().subject(), Integer.getInteger("idem.skip", 0), SCHEDULES, 3);

        assertThat(campaign.failures())
                .as(() -> campaign.describeFailure(seed -> "seed " + seed))
                .isEmpty();
        assertThat(campaign.coverage().of("records of chunks")).isGreaterThan(SCHEDULES);
    }

    @Test
    void chunksThatAreShortOfCopiesAreFetchedAndStoredAgain() {
        Script script = script(Scribes.workload());
        Set<String> refused = new HashSet<>();
        script.cluster.lacksCopies = result -> refused.add(result.name());

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().recoveries()).isZero();
        assertThat(script.state().results()).anyMatch(result -> result.chunks().size() > 8);
    }

    @Test
    void aResultThatLosesAChunkBeforeItIsSavedIsComputedAgain() {
        Script script = script(Scribes.workload());
        script.cluster.lacksCopies = result -> {
            boolean lost = result.name().equals("left/volume=1/text.bin")
                    && script.state().recoveries() == 0;
            BlobRef chunk = result.chunks().getLast();
            for (Machine machine : script.cluster.machines) {
                var _ = machine.disk.delete(copy -> lost && copy.sha256().equals(chunk.sha256()));
            }
            return lost;
        };

        assertThat(script.finish().violations()).singleElement().asString().contains("every shard started afresh");
        assertThat(script.state().results()).hasSize(10);
    }

    @Test
    void soIsOneWhoseFallbackNamesTheLostChunk() {
        Script script = script(Noise.of(1, 3_000, CHUNK_BYTES));
        script.runUntil(() -> !script.state().openChunks().isEmpty());
        Set<String> first = script.state().openChunks().keySet();
        int epoch = script.state().execution().epoch();
        script.runUntil(() -> script.state().committedEpoch() > epoch);
        var _ = Objects.requireNonNull(script.cluster.log.leader()).propose(new RunCommand.BeginFallback());
        for (Machine machine : script.cluster.machines) {
            var _ = machine.disk.delete(copy -> first.contains(copy.sha256()));
        }
        script.cluster.lacksCopies = result -> script.cluster.storage.read(result.firstChunk()) == null;

        assertThat(script.reaches(() -> script.state().recoveries() > 1))
                .as("it went back twice")
                .isFalse();
        assertThat(script.finish().violations()).singleElement().asString().contains("every shard started afresh");
        assertThat(script.state().results()).hasSize(1);
    }

    /** None of the many results would fill a chunk. */
    @ParameterizedTest
    @CsvSource({"1, 4096", "400, 65536"})
    void checkpointsHoldLittleOfWhatOneLoopWrites(int results, int chunkBytes) {
        int pieces = 6_000;
        Script script = new Script(
                Noise.of(results, pieces, CHUNK_BYTES),
                Conditions.calm(5, 3, new Tuning(Timeline.MS, 1, chunkBytes, false)));
        List<Long> checkpointBytes = new ArrayList<>();

        script.runUntil(() -> {
            // Half of the pieces may be written before the first checkpoint is due.
            if (script.state().openChunks().size() > pieces / 2
                    && script.state().committedEpoch() > 0) {
                checkpointBytes.add(script.state().execution().shards().stream()
                        .flatMap(shard -> shard.checkpoint().stream())
                        .mapToLong(Layer::lengthBytes)
                        .sum());
            }
            return !script.state().results().isEmpty();
        });

        assertThat(checkpointBytes)
                .isNotEmpty()
                .allMatch(bytes -> bytes > 0 && bytes < (long) pieces * CHUNK_BYTES / 10);
        assertThat(script.finish().violations()).isEmpty();
    }

    @Test
    void aResultThatIsNeverPublishedIsNotSavedAndFailsTheRun() {
        Workload workload = Workload.sized(Careless.class);
        Subject subject = workload.subject();

        assertThat(subject.outcome().report())
                .containsExactly("writer waits for its own call to publish b.txt, to which it has appended");
        assertThat(subject.results()).containsOnlyKeys("a.txt", "errors.txt");
        assertThat(new String(subject.results().get("errors.txt"), UTF_8).lines())
                .containsExactly(
                        "the result a.txt is already published",
                        "this publisher can't publish a result named d/e.txt",
                        "this publisher can't publish a result named ../e.txt");
        assertThat(script(workload).finish().violations()).isEmpty();
    }

    @Test
    void aTableHasTheSameBytesWhetherItIsAppendedOrPublishedAtOnce() {
        Subject subject = Workload.sized(TwoWays.class).subject();

        for (String name : TwoWays.NAMES) {
            assertThat(subject.results().get("pieces/" + name))
                    .isNotEmpty()
                    .isEqualTo(subject.results().get("whole/" + name));
        }
        var tuning = new Tuning(Timeline.MS, 4096, 64 << 10, false);
        Verdict verdict = Simulation.run(subject, Conditions.calm(3, 1, tuning), 1);
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("records of chunks")).isPositive();
    }

    private static Script script(Workload workload) {
        return new Script(workload, Conditions.calm(5, 3, new Tuning(Timeline.MS, 64, CHUNK_BYTES, false)));
    }

    public static final class Careless implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("*.txt");
            wiring.create("writer", Floods.Source.class, () -> {
                        results.append("c.txt", "never published");
                        results.append("b.txt", new byte[10 * CHUNK_BYTES]);
                        results.publish("a.txt");
                        for (String name : List.of("a.txt", "d/e.txt", "../e.txt")) {
                            try {
                                results.append(name, "more");
                            } catch (IllegalArgumentException e) {
                                results.append("errors.txt", e.getMessage() + "\n");
                            }
                        }
                        results.publish("errors.txt");
                    })
                    .start();
        }
    }

    public static final class TwoWays implements Program {
        static final List<String> NAMES = List.of("t.parquet", "t.csv", "t.csv.gz");

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("*/t.*");
            wiring.create("writer", Floods.Source.class, () -> {
                        for (String name : NAMES) {
                            TableWriter whole = TableWriter.of(name, Column.int64("square"));
                            TableWriter pieces = TableWriter.to(results, "pieces/" + name, Column.int64("square"));
                            for (long row = 0; row < 140_000; row++) {
                                whole.add(row * row).endRow();
                                pieces.add(row * row).endRow();
                            }
                            results.publish("whole/" + name, whole.finish());
                            pieces.publish();
                        }
                    })
                    .start();
        }
    }
}
