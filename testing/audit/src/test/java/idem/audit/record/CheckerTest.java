package idem.audit.record;

import static org.assertj.core.api.Assertions.assertThat;

import idem.audit.record.Observation.Accepted;
import idem.audit.record.Observation.Breach;
import idem.audit.record.Observation.Calm;
import idem.audit.record.Observation.CancelAsked;
import idem.audit.record.Observation.Cancelled;
import idem.audit.record.Observation.Doom;
import idem.audit.record.Observation.End;
import idem.audit.record.Observation.Ended;
import idem.audit.record.Observation.Expected;
import idem.audit.record.Observation.Fetched;
import idem.audit.record.Observation.Listed;
import idem.audit.record.Observation.Offered;
import idem.audit.record.Observation.Result;
import idem.audit.record.Observation.Roll;
import idem.audit.record.Observation.Withheld;
import idem.engine.run.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CheckerTest {
    private static final Result A = new Result("a", "1");
    private static final Result B = new Result("b", "2");
    private static final End END = new End("receipt", Map.of("Bank.pay", 2L), List.of());
    private static final List<Observation> START = List.of(
            new Expected("job", Map.of("a", "1", "b", "2"), END),
            new Offered(0, "job"),
            new Accepted(1, "job", 1),
            listed(10, Phase.RUNNING, A),
            new Calm(100),
            new Fetched(120, 1, A));
    private static final Observation FINISHED = listed(110, Phase.FINISHED, A, B);
    private static final Observation FETCHED = new Fetched(120, 1, B);
    private static final Observation ENDED = new Ended(120, 1, END);

    @Test
    void aSoundRecordPasses() {
        assertThat(brokenInFinishedRun()).isEmpty();
        assertThat(brokenInFinishedRun(listed(11, Phase.RUNNING)))
                .as("reads that overlap")
                .isEmpty();
    }

    @Test
    void otherBytesOrMissingResultsAreCaught() {
        assertThat(brokenInFinishedRun(new Fetched(20, 1, new Result("a", "9"))))
                .containsExactly(Promise.SAME_BYTES);
        assertThat(broken(listed(110, Phase.FINISHED, A), ENDED)).containsExactly(Promise.SAME_BYTES);
        assertThat(brokenInFinishedRun(new Ended(50, 1, new End("receipt", END.requests(), List.of("x halted")))))
                .containsExactly(Promise.SAME_BYTES);
    }

    @Test
    void aLostResultOrAStaleReadIsCaught() {
        assertThat(brokenInFinishedRun(listed(20, Phase.RUNNING))).containsExactly(Promise.SAVED_STAYS);
        assertThat(brokenInFinishedRun(listed(11, Phase.RUNNING, B))).containsExactly(Promise.SAVED_STAYS);
        assertThat(brokenInFinishedRun(new Withheld(20, 1, "a", "gone"))).containsExactly(Promise.SAVED_STAYS);
        assertThat(brokenInFinishedRun(new Roll(20, Map.of()))).containsExactly(Promise.SAVED_STAYS);
        assertThat(brokenInFinishedRun(new Roll(20, Map.of(1L, "other")))).containsExactly(Promise.SAVED_STAYS);
        assertThat(broken(FINISHED, ENDED)).containsExactly(Promise.SAVED_STAYS);
        assertThat(broken(FINISHED, FETCHED)).containsExactly(Promise.SAVED_STAYS);
    }

    @Test
    void aRepeatIsCaught() {
        assertThat(brokenInFinishedRun(new Ended(50, 1, new End("other", END.requests(), List.of()))))
                .containsExactly(Promise.EXACTLY_ONCE);
        assertThat(brokenInFinishedRun(new Roll(20, Map.of(1L, "job", 2L, "job"))))
                .contains(Promise.EXACTLY_ONCE);
    }

    @Test
    void onlyADoomedRunMayFail() {
        Observation failed = listed(110, Phase.FAILED, A);
        assertThat(broken(failed)).containsExactly(Promise.FAILS_ONLY_IF_LOST);
        assertThat(broken(failed, new Doom(20, 30))).isEmpty();
        assertThat(broken(failed, listed(15, Phase.FAILED, A), new Doom(20, 30)))
                .containsExactly(Promise.FAILS_ONLY_IF_LOST);
    }

    @Test
    void everyRunMustEndAndThenStayEnded() {
        assertThat(broken()).containsExactly(Promise.CARRIES_ON);
        assertThat(broken(listed(110, Phase.RUNNING, A))).containsExactly(Promise.CARRIES_ON);
        assertThat(brokenInFinishedRun(listed(20, Phase.CANCELLED, A))).containsExactly(Promise.STOPPED_STAYS);
        Observation cancelled = listed(110, Phase.CANCELLED, A);
        assertThat(broken(cancelled)).containsExactly(Promise.STOPPED_STAYS);
        assertThat(broken(cancelled, new CancelAsked(2, 1), new Cancelled(20, 1)))
                .isEmpty();
        assertThat(broken(cancelled, new CancelAsked(2, 1), new Cancelled(5, 1)))
                .containsExactly(Promise.STOPPED_STAYS);
    }

    private static Listed listed(long askedMs, Phase phase, Result... results) {
        return new Listed(
                askedMs, askedMs + 2, 1, phase, phase == Phase.FAILED ? "every copy is lost" : "", 0, List.of(results));
    }

    private static List<Promise> brokenInFinishedRun(Observation... more) {
        List<Observation> all = new ArrayList<>(List.of(FINISHED, FETCHED, ENDED));
        all.addAll(List.of(more));
        return broken(all.toArray(Observation[]::new));
    }

    private static List<Promise> broken(Observation... more) {
        List<Observation> record = new ArrayList<>(START);
        record.addAll(List.of(more));
        return Checker.check(record).stream().map(Breach::promise).distinct().toList();
    }
}
