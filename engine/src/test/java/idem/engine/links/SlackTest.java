package idem.engine.links;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlackTest {
    private static final long SECOND = 1_000_000_000;

    private final Slack slack = new Slack();

    @Test
    void batchesThatKeepJoiningALongQueueLingerForAQuarterOfItAtMost() {
        assertThat(IntStream.range(0, 10).filter(_ -> slack.observe(SECOND))).hasSize(1);
        assertThat((long) slack.lingerNs()).isBetween(SECOND / 8, SECOND / 4);
    }

    @Test
    void theSlackThatLingeringUsesUpDoesNotEndIt() {
        IntStream.range(0, 10).forEach(_ -> slack.observe(SECOND));

        assertThat(slack.observe(SECOND - 2L * slack.lingerNs())).isFalse();
    }

    @Test
    void oneStallDoesNotMakeAnUrgentLinkLinger() {
        IntStream.range(0, 100).forEach(batch -> slack.observe(batch % 10 < 2 ? 5 * SECOND : 0));

        assertThat(slack.lingerNs()).isZero();
    }

    @Test
    void urgentRequestsAmongBulkOnesAreHeldUpOnlyAFewTimes() {
        int heldUp = 0;
        for (int batch = 1; batch <= 100_000; batch++) {
            boolean urgent = batch % 100 == 0;
            heldUp += urgent && slack.lingerNs() > 0 ? 1 : 0;
            slack.observe(urgent ? 0 : SECOND);
        }

        assertThat(heldUp).isBetween(1, 6);
    }
}
