package idem.engine.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockPoolTest {
    private static final int PAGE_WORDS = 16 << 10;

    /** Twice the most that a thread keeps for itself. */
    private static final int PAGES = 256;

    @BeforeEach
    void forgetOtherTests() {
        BlockPool.dropShared();
    }

    @Test
    void aWaveThatOneThreadDrainsIsFilledAgainByAnother() throws InterruptedException {
        List<int[]> drained = drainOnAnotherThread();

        assertThat(fill().filter(drained::contains).count()).isGreaterThanOrEqualTo(PAGES / 2);
    }

    @Test
    void noArrayIsHandedOutTwice() throws InterruptedException {
        var _ = drainOnAnotherThread();

        assertThat(fill().distinct().count()).isEqualTo(PAGES);
    }

    @Test
    void whatWasDroppedIsNotKept() throws InterruptedException {
        List<int[]> drained = drainOnAnotherThread();
        BlockPool.dropShared();

        assertThat(fill().filter(drained::contains).count()).isZero();
    }

    private static List<int[]> drainOnAnotherThread() throws InterruptedException {
        List<int[]> pages =
                Stream.generate(() -> new int[PAGE_WORDS]).limit(PAGES).toList();
        Thread.ofPlatform()
                .start(() -> pages.forEach(BlockPool.ofThisThread()::give))
                .join();
        return pages;
    }

    private static Stream<int[]> fill() {
        return Stream.generate(() -> BlockPool.ofThisThread().take(PAGE_WORDS)).limit(PAGES);
    }
}
