package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.ledger.Checks;
import idem.cluster.transport.ClusterConfig;
import idem.engine.frames.FaultyCore;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation.Promise;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Faults that persist, and that no check of a run catches. */
class MissedFaultsTest {
    private static final String WRONG = "the saved results that are wrong";
    private static final Subject BRIEF = Periods.on(4, 8);

    @Test
    @OpenBug(name = "one-wrong-bit-is-saved", symptom = WRONG)
    void nothingIsSavedOfANodeThatErrsInEveryProduct() {
        assertNothingWrongIsSaved(Checks.SPOT, server -> server == 1);
    }

    @Test
    @OpenBug(name = "twin-shares-faults", symptom = WRONG)
    void norOfAFaultThatATwinHasToo() {
        assertNothingWrongIsSaved(Checks.CONFIRM, _ -> true);
    }

    private static void assertNothingWrongIsSaved(Checks checks, Predicate<Integer> errs) {
        Verdict verdict = ClusterSimulation.onOwnThread(() -> {
            var simulation = new ClusterSimulation(BRIEF, Conditions.standard(4), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
            simulation.checks = checks;
            FaultyCore.errAs(product -> product + 1);
            var faulty = FaultyCore.load(simulation.world.layout.submission().plan());
            for (int i = 0; i < simulation.world.servers.size(); i++) {
                Server server = simulation.world.servers.get(i);
                server.twin = checks == Checks.CONFIRM && i % 2 == 1;
                server.faultyProgram = errs.test(i) ? faulty : null;
            }
            assertThat(simulation.start()).isTrue();
            return simulation.finish(() -> true);
        });

        assertThat(verdict.violations()).as(WRONG).noneMatch(violation -> violation.promise() == Promise.P1);
    }
}
