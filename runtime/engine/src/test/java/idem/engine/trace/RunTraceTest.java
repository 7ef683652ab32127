package idem.engine.trace;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.RecordCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunTraceTest {
    /** A result that ran from {@code startUs}, but for its last ten microseconds, which were many short hops. */
    private static ResultTrace result(String name, WaitKind after, long startUs, long publishedUs) {
        var ran = new Span(
                WaitKind.RUNNING,
                1,
                Span.NO_NODE,
                "Worker",
                name,
                startUs,
                publishedUs - 10,
                publishedUs - startUs - 10);
        return new ResultTrace(
                name, after, 7, startUs, List.of(ran), Map.of(WaitKind.NETWORK, 10L), 1, publishedUs, publishedUs);
    }

    @Test
    void aPathLeadsThroughTheResultsThatWereWaitedForAndPastTheOthers() {
        RunTrace trace = RunTrace.EMPTY.with(List.of(
                result("a", WaitKind.START, 50, 100),
                result("beside", WaitKind.START, 50, 150),
                result("b", WaitKind.UNTRACED, 100, 200),
                result("c", WaitKind.FAILOVER, 900, 1000)));

        assertThat(trace.wholePath().spans()).extracting(Span::object).containsExactly("", "a", "b", "", "c");
        assertThat(trace.wholePath().usByKind())
                .isEqualTo(Map.of(
                        WaitKind.START, 50L, WaitKind.RUNNING, 220L, WaitKind.NETWORK, 30L, WaitKind.FAILOVER, 700L));
        assertThat(trace.pathOf("c").orElseThrow().fromUs()).isEqualTo(200);
        assertThat(trace.pathOfLatest(2).spans().getFirst().startUs()).isEqualTo(150);
    }

    @Test
    void theEndOfALongStayHasItsShareOfEverythingThatWasDoneByTurns() {
        List<Span> stay = List.of(
                new Span(WaitKind.CORE, 1, Span.NO_NODE, "", "", 0, 1000, 750),
                new Span(WaitKind.TASKS, 1, Span.NO_NODE, "", "", 0, 1000, 250));
        RunTrace trace = RunTrace.EMPTY.with(List.of(
                result("a", WaitKind.START, 0, 900),
                new ResultTrace("b", WaitKind.START, 7, 0, stay, Map.of(), 1, 1000, 1000)));

        assertThat(trace.pathOfLatest(1).usByKind()).isEqualTo(Map.of(WaitKind.CORE, 75L, WaitKind.TASKS, 25L));
    }

    @Test
    void theKindsAddUpWhereAFailoverCutsAResultsPathShort() {
        RunTrace trace = RunTrace.EMPTY.with(
                List.of(result("a", WaitKind.START, 0, 100), result("b", WaitKind.FAILOVER, 50, 200)));

        assertThat(trace.wholePath().usByKind()).isEqualTo(Map.of(WaitKind.RUNNING, 190L, WaitKind.NETWORK, 10L));
    }

    @Test
    void theTimeInWhichALostNodeWasStillHeardIsNoFailover() {
        RunTrace trace = RunTrace.EMPTY
                .withLosses(List.of(new RunTrace.Loss(7, 850, 800), new RunTrace.Loss(8, 890, 880)))
                .with(List.of(result("a", WaitKind.START, 0, 100), result("b", WaitKind.FAILOVER, 900, 1000)));

        assertThat(trace.wholePath().spans())
                .containsSequence(
                        Span.unnamed(WaitKind.LOST_TRACE, 7, 100, 800), Span.unnamed(WaitKind.FAILOVER, 7, 800, 900));
    }

    @Test
    void aSetbackThatIsNotedAgainTakesItsOwnPlace() {
        var withheld = new Setback(Setback.Kind.WITHHELD, Span.NO_NODE, 0, 100, 200);
        var slow = new Setback(Setback.Kind.SLOW_NODE, 3, 6, 100, 100);

        RunTrace trace =
                RunTrace.EMPTY.withSetbacks(List.of(withheld, slow)).withSetbacks(List.of(withheld.until(900)));

        assertThat(trace.setbacks()).containsExactly(slow, withheld.until(900));
    }

    @Test
    void aRepeatedOfferChangesNothingButAReplayIsKept() {
        ResultTrace first = result("a", WaitKind.START, 50, 100);
        RunTrace trace = RunTrace.EMPTY.with(List.of(first));

        assertThat(trace.with(List.of(first.offeredAt(400)))).isEqualTo(trace);
        assertThat(trace.with(List.of(result("a", WaitKind.FAILOVER, 500, 600))).results())
                .hasSize(2);
    }

    @Test
    void aLongRunKeepsItsSumsAndItsLongestWaitsInBoundedRoom() {
        int results = 5 * RunTrace.MOST_RESULTS;
        RunTrace trace = RunTrace.EMPTY.with(List.of(result("first", WaitKind.START, 0, 100)));
        long nowUs = 100;
        for (int i = 1; i < results; i++) {
            long startUs = i == 9 ? nowUs + 5000 : nowUs;
            nowUs = startUs + 100;
            trace = trace.with(
                    List.of(result("r" + i, i == 9 ? WaitKind.FAILOVER : WaitKind.UNTRACED, startUs, nowUs)));
        }

        assertThat(trace.results()).hasSizeLessThanOrEqualTo(RunTrace.MOST_RESULTS);
        assertThat(trace.wholePath().usByKind())
                .isEqualTo(Map.of(
                        WaitKind.RUNNING, 90L * results, WaitKind.NETWORK, 10L * results, WaitKind.FAILOVER, 5000L));
        assertThat(trace.wholePath().longestFirst().getFirst())
                .isEqualTo(Span.unnamed(WaitKind.FAILOVER, 7, 900, 5900));
        RecordCodec<RunTrace> codec = RecordCodec.of(RunTrace.class);
        assertThat(codec.decode(codec.encode(trace))).isEqualTo(trace);
    }
}
