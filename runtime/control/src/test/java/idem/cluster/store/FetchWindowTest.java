package idem.cluster.store;

import static idem.cluster.store.Shelves.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FetchWindowTest {
    /** Each of them would otherwise keep the whole window for many seconds, while sound fetches waited behind. */
    @Test
    void piecesThatNeverComeAreNotAwaitedAsLongAsSlowOnesWere() throws InterruptedException {
        var window = new FetchWindow(System::nanoTime);
        long atFirstNs = window.hedgeAfterNs();
        window.arrived(BlobRequest.PIECE_BYTES, TimeUnit.SECONDS.toNanos(9));
        assertThat(window.hedgeAfterNs()).isGreaterThan(10 * atFirstNs);
        eventually(() -> window.hedgeAfterNs() == atFirstNs);
    }
}
