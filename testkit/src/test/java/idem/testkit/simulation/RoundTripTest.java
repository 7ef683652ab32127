package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Corpus;
import idem.engine.shard.Tuning;
import idem.verifier.MemoryInput;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Suspends objects at every poll, and each time replaces them with a restored snapshot. No program may notice. */
class RoundTripTest {
    private static final Tuning AT_EVERY_POLL = new Tuning(0, 1, 1 << 20, true);

    static Stream<Workload> workloads() {
        Stream<Workload> corpus =
                Corpus.accepted().stream().map(program -> new Workload(program, MemoryInput.EMPTY, ""));
        return Stream.of(Workload.examples().stream(), Stream.of(Workload.tangle(1), Workload.tangle(14)), corpus)
                .flatMap(workloads -> workloads);
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void theAnswerIsTheReferences(Workload workload) {
        var simulation = new Simulation(workload.subject(), Conditions.calm(3, 3, AT_EVERY_POLL), 1);
        assertThat(simulation.finish().violations()).isEmpty();
    }
}
