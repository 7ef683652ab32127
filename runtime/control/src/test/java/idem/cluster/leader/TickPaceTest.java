package idem.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Ledger;
import org.junit.jupiter.api.Test;

class TickPaceTest {
    private static final long MS = 1_000_000;

    private final TickPace pace = new TickPace();

    @Test
    void aQuickReviewIsMadeAtEveryTick() {
        pace.reviewed(Ledger.EMPTY, 0, MS);

        assertThat(pace.isReviewDue(Ledger.EMPTY, MS)).isTrue();
    }

    @Test
    void aSlowOneTakesAQuarterOfTheTime() {
        pace.reviewed(Ledger.EMPTY, 0, 100 * MS);

        assertThat(pace.isReviewDue(Ledger.EMPTY, 399 * MS)).isFalse();
        assertThat(pace.isReviewDue(Ledger.EMPTY, 400 * MS)).isTrue();
    }

    @Test
    void aPauseInAReviewDoesNotPutTheNextOffForLong() {
        pace.reviewed(Ledger.EMPTY, 0, 60_000 * MS);

        assertThat(pace.isReviewDue(Ledger.EMPTY, 62_000 * MS)).isTrue();
    }
}
