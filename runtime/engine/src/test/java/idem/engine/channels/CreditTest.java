package idem.engine.channels;

import static idem.engine.channels.ChannelTable.LEAST_WINDOW_WORDS;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.channels.ReceivingShard.Item;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CreditTest {
    /** Senders 0 to 2 are in one other shard, and sender 3 in a second. */
    private final ReceivingShard shard = new ReceivingShard(1024, sender -> 1 + (int) sender / 3);

    @Test
    void creditThatIsDueTakesAlongWhatIsNearlyDueToTheSameShard() {
        serveWords(1, 3000);
        serveWords(2, 100);
        serveWords(3, 3000);
        assertThat(invited()).containsOnly(0);

        serveWords(0, 5000);
        assertThat(invited()).containsExactly(5000 + LEAST_WINDOW_WORDS, 3000 + LEAST_WINDOW_WORDS, 0, 0);
    }

    @Test
    void creditNeverWaitsForCompany() {
        for (int served = 512; served < 10 * LEAST_WINDOW_WORDS; served += 512) {
            serveWords(0, 512);
            assertThat(Math.max(invited()[0], LEAST_WINDOW_WORDS) - served)
                    .isBetween(LEAST_WINDOW_WORDS / 2L, (long) LEAST_WINDOW_WORDS);
        }
    }

    private void serveWords(int sender, int words) {
        shard.deliver(sender, Collections.nCopies(words / 2, new Item(0, 0, 0, ReceivingShard.NO_FUTURE)));
        assertThat(ReceivingShard.serve(shard.inbox(sender), words)).hasSize(words / 2);
    }

    private long[] invited() {
        return IntStream.range(0, 4)
                .mapToLong(sender -> shard.inbox(sender).invited)
                .toArray();
    }
}
