package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Plants;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A duty that throws is taken up again, and keeps no other from its turn. */
@Execution(ExecutionMode.CONCURRENT)
class ThrowingDutiesTest {
    /** The run can end without these. */
    private static final List<String> BESIDE_THE_RUN = List.of(
            "cluster/store/LayerRepairer.copyMore",
            "cluster/store/LayerRepairer.copy",
            ErrorTrials.REPAIR,
            "cluster/store/Collector.collect",
            "cluster/store/Trimmer.trim",
            "cluster/store/DiskLister.listAfter",
            "cluster/store/Scrubber.checkNext",
            "cluster/speed/SpeedProbe.sample",
            "engine/coordinator/SpotChecks.advance",
            "engine/host/SpotChecker.tick",
            "cluster/leader/queue/RunQueue.learn",
            "cluster/leader/runs/DeletionHandler.tick",
            "cluster/leader/copies/FallbackKeeper.tick");

    private static final List<String> OF_THE_RUN = List.of(
            "cluster/leader/nodes/Registrar.tick",
            "cluster/leader/runs/Coordinators.tick",
            "cluster/leader/copies/SaveConfirmer.tick");

    @Test
    void eachGoesOnAfterOneError() throws Exception {
        assertGoOn(
                1, Stream.concat(BESIDE_THE_RUN.stream(), OF_THE_RUN.stream()).toList());
    }

    @Test
    void aLastingErrorHoldsUpNothingElse() throws Exception {
        assertGoOn(Plants.FOR_EVER, BESIDE_THE_RUN);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Plants.FOR_EVER})
    void anErrorAtTheEndOfACopyEndsNoRepair(int times) throws Exception {
        List<String> places = List.of("cluster/store/LayerRepairer.copyMore");

        assertThat(Plants.tryEach(
                                ErrorTrials.class,
                                "afterACopy",
                                times,
                                places,
                                ErrorTrials.COPY,
                                ErrorTrials.COLLECTION)
                        .values())
                .containsExactly(ErrorTrials.SAME_BYTES);
    }

    private static void assertGoOn(int times, List<String> duties) throws Exception {
        assertThat(Plants.tryEach(ErrorTrials.class, "ofDuty", times, duties, ErrorTrials.LAST_STEPS))
                .allSatisfy((_, outcome) -> assertThat(outcome).isEqualTo(ErrorTrials.SAME_BYTES));
    }
}
