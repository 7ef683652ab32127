package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.calls.Values;
import idem.engine.frames.ProgramThread;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.reference.Reference;
import idem.reference.Tapes;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.outcome.Wait;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.ObjectIds;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The engine writes tapes under faults, and the reference reads them. The property {@code idem.trials} says how many programs. */
@Execution(ExecutionMode.CONCURRENT)
class TapesTest {
    private static final int PARTS = 4;

    static Stream<Workload> workloads() {
        return Stream.concat(
                Workload.examples().stream(),
                LongStream.rangeClosed(1, Integer.getInteger("idem.trials", 4))
                        .boxed()
                        .flatMap(seed -> Stream.of(Workload.tangleWithTasks(seed), Workload.braid(seed))));
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void eachPartRepeatsFromTapesThatWereWrittenUnderFaults(Workload workload) {
        Supplier<CheckedProgram> check =
                () -> Verifier.check(ProgramSource.ofClass(workload.program()), workload.input());
        var subject = new Subject(check, true);
        Map<String, byte[]> results = LongStream.range(0, 3)
                .mapToObj(offset -> resultsOf(subject, (workload.toString().hashCode() & 0xFFFF) + offset))
                .filter(saved -> !saved.isEmpty())
                .reduce((first, second) -> {
                    assertThat(second).containsExactlyInAnyOrderEntriesOf(first);
                    return first;
                })
                .orElseThrow();

        for (int part = 0; part < PARTS; part++) {
            CheckedProgram program = check.get();
            var picked = new BitSet();
            IntStream.iterate(part, id -> id < program.objects().size(), id -> id + PARTS)
                    .forEach(picked::set);

            Reference.PartialOutcome found = new Reference(program)
                    .runPart(picked, tapesIn(results, program), troubledIn(subject.outcome()), (_, _, _) -> {});

            assertThat(found.differences()).isEmpty();
            picked.stream()
                    .forEach(id -> assertThat(
                                    found.outcome().histories().get(id).hash())
                            .isEqualTo(subject.outcome().histories().get(id).hash()));
        }
    }

    private static Reference.Troubled troubledIn(Outcome outcome) {
        return new Reference.Troubled(
                wiredAmong(outcome.failures().stream().mapToLong(Failure::id)),
                wiredAmong(outcome.waits().stream().mapToLong(Wait::id)));
    }

    private static BitSet wiredAmong(LongStream ids) {
        return ids.filter(id -> !ObjectIds.isChild(id))
                .mapToInt(Math::toIntExact)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Faults are mostly over by the end, so one more node is killed while the tapes are being saved. */
    private static Map<String, byte[]> resultsOf(Subject subject, long seed) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            var simulation = new Simulation(subject, Conditions.draw(new Dice(seed)), seed);
                            Cluster cluster = simulation.cluster;
                            if (simulation.runUntil(
                                            () -> cluster.log.state().results().size()
                                                    > subject.results().size())
                                    && cluster.running().size() > 2) {
                                Machine victim = cluster.running().getFirst().machine;
                                cluster.crash(victim);
                                cluster.boot(victim);
                            }
                            assertThat(simulation.finish().violations()).isEmpty();
                            if (cluster.log.state().phase() != Phase.FINISHED) {
                                // The schedule has destroyed the run's state, as its checkers have seen.
                                return Map.<String, byte[]>of();
                            }
                            return cluster.log.state().results().stream()
                                    .collect(Collectors.toMap(
                                            SavedResult::name, result -> bytesOf(result, cluster.storage)));
                        },
                        task -> new ProgramThread(task, "schedule").start())
                .join();
    }

    private static byte[] bytesOf(SavedResult result, Storage storage) {
        var bytes = new ByteArrayOutputStream();
        result.chunks().forEach(chunk -> bytes.writeBytes(storage.read(chunk)));
        return bytes.toByteArray();
    }

    private static Tapes tapesIn(Map<String, byte[]> results, CheckedProgram program) {
        var values = new Values(program.loader(), program.classes().keySet());
        return new Tapes() {
            @Override
            public IntBuffer of(int object) {
                return ByteBuffer.wrap(results.getOrDefault(TapeFormat.nameOf(object), new byte[0]))
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asIntBuffer();
            }

            @Override
            public Class<?> classOf(long hash) {
                return values.classOf(hash);
            }
        };
    }
}
