package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.ledger.Entry;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new replica is behind a link that carries 300 KB a second. So as not to depend on the clock, a call that would be late is lost. */
class SlowLinkCatchUpTest extends RatisGroup {
    private static final int BYTES_WITHIN_TIMEOUT = 600_000;
    private static final String SEATED = "the new replica has become a voter";

    /** With enough entries, the leader has trimmed its log, and sends a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {50, 1300})
    void itGetsAllOfALargeLedger(int entries) throws Exception {
        seatAfter(entries, 9_000_000 / entries, BYTES_WITHIN_TIMEOUT);
    }

    @Test
    void itGetsOneLargeEntry() throws Exception {
        seatAfter(1, 3_000_000, BYTES_WITHIN_TIMEOUT);
    }

    @Test
    @OpenBug(name = "slow-or-far-link", symptom = SEATED)
    void itGetsThemOverALinkOfOneMegabitToo() throws Exception {
        seatAfter(50, 20_000, 250_000);
    }

    private void seatAfter(int entries, int bytesEach, int bytesWithinTimeout) throws Exception {
        found(1, 1);
        Member leader = members.get(0);
        Member incoming = members.get(1);
        incoming.loseCallsOver(bytesWithinTimeout);
        for (int i = 0; i < entries; i++) {
            // The last piece never comes, so the ledger keeps them all.
            leader.propose(new Entry.Piece(1, "whole", i, entries + 1, new byte[bytesEach]))
                    .join();
        }

        assertThat(leader.reconfigureWith(incoming)).as(SEATED).succeedsWithin(Duration.ofSeconds(60));

        await(() -> incoming.voter().ledger().pieces().held().size() == entries);
    }
}
