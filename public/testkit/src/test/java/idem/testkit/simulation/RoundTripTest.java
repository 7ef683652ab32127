package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Corpus;
import idem.verifier.MemoryInput;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Suspends objects at every poll, and each time replaces them with a restored snapshot. No program may notice. */
class RoundTripTest {

    static Stream<Workload> workloads() {
        Stream<Workload> corpus =
                Corpus.accepted().stream().map(program -> new Workload(program, MemoryInput.EMPTY, ""));
        return Stream.of(Workload.examples().stream(), Stream.of(Workload.tangle(1), Workload.tangle(14)), corpus)
                .flatMap(workloads -> workloads);
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void theAnswerIsTheReferences(Workload workload) {
        assertThat(Simulation.runWithRoundTrips(workload.subject()).violations())
                .isEmpty();
    }
}
