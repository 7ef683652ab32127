package idem.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bench.history.Violation.Promise;
import idem.bench.jobs.Answer;
import idem.cluster.transport.Sha256;
import idem.engine.run.Phase;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Each checker must pass a good history, and catch the damage that its promise rules out. */
class PromisesTest {
    private static final Map<String, byte[]> RESULTS = Map.of("a", new byte[] {1}, "b", new byte[] {2});
    private static final Map<String, byte[]> WRONG = Map.of("a", new byte[] {1}, "b", new byte[] {3});
    private static final Event.Named A = named("a", 1);
    private static final Event.Named B = named("b", 2);
    private static final Event.Named OTHER_B = named("b", 3);
    private static final Outcome OUTCOME = outcome(7, 99);
    private static final Answer ANSWER = Answer.of(RESULTS, List.of("Book.claim"), 7, OUTCOME.receipt());

    /** An event is known at the time that is its place in the list. */
    private final List<Event> events = new ArrayList<>(List.of(
            new Event.Accepted(1),
            new Event.Saved(A),
            new Event.OfferedRacy(3),
            new Event.Saved(B),
            new Event.Listed(2, Phase.RUNNING, List.of(A)),
            new Event.Read(A),
            new Event.Ended(Phase.FINISHED, "", OUTCOME),
            new Event.Delivered(0, RESULTS),
            new Event.Listed(7, Phase.FINISHED, List.of(A, B)),
            new Event.Audited(List.of(1L), RESULTS)));

    @Test
    void aGoodHistoryPassesThoughAListOverlapsASave() {
        assertThat(broken()).isEmpty();
    }

    @Test
    void aWrongResultIsCaughtEvenIfTheRunThenFails() {
        events.subList(3, events.size()).clear();
        events.add(new Event.Saved(OTHER_B));
        events.add(new Event.Ended(Phase.FAILED, "the input is gone", null));
        events.add(new Event.Audited(List.of(1L), WRONG));
        assertThat(broken()).containsOnly(Promise.RIGHT_BYTES, Promise.FINISHES);
    }

    @Test
    void wrongOrMissingFilesAtTheSubmitterAreCaught() {
        assertThat(brokenWith(7, new Event.Delivered(0, WRONG))).containsOnly(Promise.RIGHT_BYTES);
        assertThat(brokenWith(7, new Event.Delivered(0, Map.of("a", new byte[] {1}))))
                .containsOnly(Promise.RIGHT_BYTES);
    }

    @Test
    void anAnswerThatIsOnlyOneHashStillCatchesAWrongByte() {
        Answer joined = new Answer(null, 2, ANSWER.sha256(), List.of(), 0, null);
        assertThat(joined.difference(RESULTS)).isEmpty();
        assertThat(joined.difference(WRONG)).isPresent();
    }

    @Test
    void aStaleListIsCaught() {
        assertThat(brokenWith(4, new Event.Listed(4, Phase.RUNNING, List.of(A))))
                .containsOnly(Promise.SAVED_STAYS);
    }

    @Test
    void aChangedSwappedOrRepeatedResultIsCaught() {
        for (List<Event.Named> listed : List.of(List.of(A, OTHER_B), List.of(B, A), List.of(A, B, A))) {
            assertThat(brokenWith(4, new Event.Listed(2, Phase.RUNNING, listed)))
                    .contains(Promise.SAVED_STAYS);
        }
    }

    @Test
    void otherBytesOnALaterReadAreCaught() {
        assertThat(brokenWith(5, new Event.Read(OTHER_B))).containsOnly(Promise.SAVED_STAYS);
    }

    @Test
    void aResultThatCannotBeReadAtTheEndIsCaught() {
        assertThat(brokenWith(9, new Event.Audited(List.of(1L), Map.of("a", new byte[] {1}))))
                .contains(Promise.SAVED_STAYS);
        assertThat(brokenWith(9, new Event.Unanswered("no leader"))).containsOnly(Promise.SAVED_STAYS);
    }

    @Test
    void aRepeatedRequestOrASwappedPairIsCaught() {
        assertThat(brokenWith(6, new Event.Ended(Phase.FINISHED, "", outcome(7, 98))))
                .containsOnly(Promise.EXACTLY_ONCE);
        events.set(6, new Event.Ended(Phase.FINISHED, "", outcome(8, 99)));
        assertThat(Promises.brokenIn(history(), Answer.of(RESULTS, List.of("Book.claim"), 7, null)))
                .extracting(Violation::promise)
                .containsOnly(Promise.EXACTLY_ONCE);
    }

    @Test
    void aSubmissionThatMakesTwoRunsIsCaught() {
        assertThat(brokenWith(9, new Event.Audited(List.of(1L, 2L), RESULTS))).containsOnly(Promise.EXACTLY_ONCE);
    }

    @Test
    void anAcceptedRaceIsCaught() {
        assertThat(brokenWith(2, new Event.OfferedRacy(0))).containsOnly(Promise.REFUSES_RACES);
    }

    @Test
    void aRunThatGoesOnAfterItsEndOrFailsSilentlyIsCaught() {
        assertThat(brokenWith(8, new Event.Listed(7, Phase.RUNNING, List.of(A, B))))
                .containsOnly(Promise.STOPS_CLEANLY);
        assertThat(brokenWith(8, new Event.Listed(7, Phase.FINISHED, List.of(A, B, named("c", 3)))))
                .contains(Promise.STOPS_CLEANLY);
        events.set(8, new Event.Listed(7, Phase.FAILED, List.of(A, B)));
        assertThat(brokenWith(6, new Event.Ended(Phase.FAILED, "", null)))
                .containsOnly(Promise.STOPS_CLEANLY, Promise.FINISHES);
    }

    @Test
    void aStuckRunOrAFailedSubmitterIsCaught() {
        assertThat(brokenWith(6, new Event.Ended(Phase.RUNNING, "", null))).containsOnly(Promise.FINISHES);
        assertThat(brokenWith(7, new Event.Delivered(1, RESULTS))).containsOnly(Promise.FINISHES);
    }

    private List<Promise> brokenWith(int place, Event instead) {
        Event good = events.set(place, instead);
        List<Promise> broken = broken();
        events.set(place, good);
        return broken;
    }

    private List<Promise> broken() {
        return Promises.brokenIn(history(), ANSWER).stream()
                .map(Violation::promise)
                .toList();
    }

    private History history() {
        AtomicLong clock = new AtomicLong();
        History history = new History(clock::get);
        for (Event event : events) {
            history.add(event);
            clock.incrementAndGet();
        }
        return history;
    }

    private static Event.Named named(String name, int content) {
        return new Event.Named(name, Sha256.of(new byte[] {(byte) content}));
    }

    private static Outcome outcome(long claims, long digest) {
        return new Outcome(
                List.of(), new Children(1, claims, digest), Map.of("Book.claim", claims), List.of(), List.of());
    }
}
