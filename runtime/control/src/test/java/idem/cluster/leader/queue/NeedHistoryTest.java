package idem.cluster.leader.queue;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.leader.queue.NeedHistory.Forecast;
import idem.cluster.leader.queue.NeedHistory.Likeness;
import idem.cluster.ledger.Need;
import org.junit.jupiter.api.Test;

class NeedHistoryTest {
    private static final Likeness MODEL = new Likeness("model", 1000);
    private static final Need QUOTE = new Need(100, 0, 500, true);
    private static final Need UNDER_WAY = new Need(400, 5, 3000, false);
    private static final Need ROLL_UP = new Need(400, 9, 60_000, true);

    private final NeedHistory history = new NeedHistory();

    @Test
    void onlyTheSameCodeWithALikeInputTells() {
        history.record(1, MODEL, QUOTE);

        assertThat(history.forecast(2, new Likeness("model", 1900))).contains(new Forecast(1, QUOTE, 1));
        assertThat(history.forecast(2, new Likeness("model", 2100))).isEmpty();
        assertThat(history.forecast(2, new Likeness("other", 1000))).isEmpty();
    }

    @Test
    void aSweepTakesAfterItsOwnFirstRunThoughQuotesComeBeforeAndAfter() {
        history.record(1, MODEL, QUOTE);
        history.record(2, MODEL, UNDER_WAY);
        history.record(22, MODEL, QUOTE);
        history.record(23, MODEL, QUOTE);

        assertThat(history.forecast(10, MODEL)).contains(new Forecast(2, UNDER_WAY, 0));
        assertThat(history.forecast(24, MODEL)).contains(new Forecast(23, QUOTE, 2));
    }

    @Test
    void aLongRunThatHasFinishedSaysMoreThanOneThatIsUnderWay() {
        history.record(1, MODEL, ROLL_UP);
        history.record(2, MODEL, UNDER_WAY);

        assertThat(history.forecast(3, MODEL)).contains(new Forecast(2, ROLL_UP, 0));
    }
}
