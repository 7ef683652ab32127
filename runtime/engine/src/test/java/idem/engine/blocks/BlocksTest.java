package idem.engine.blocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlocksTest {
    private final Blocks blocks = new Blocks();

    @Test
    void aBlockHasTheRoomAskedForAndLittleMore() {
        for (int words = 0; words < 8_000; words++) {
            long block = blocks.allocate(words);
            assertThat(blocks.capacity(block)).isBetween(words, 16 - Blocks.ENTRIES + words * 3 / 2);
            blocks.free(block);
        }
    }

    @Test
    void aLargeBlockHasAtMostAQuarterMore() {
        for (int words = 8 << 10; words < 1 << 22; words += words / 16) {
            long block = blocks.allocate(words);
            int[] page = blocks.array(block);
            assertThat(page.length).isBetween(Blocks.ENTRIES + words, (Blocks.ENTRIES + words) * 5 / 4);
            blocks.free(block);
        }
    }

    @Test
    void aLargeBlocksPageIsUsedAgain() {
        long block = blocks.allocate(32 << 10);
        int[] page = blocks.array(block);
        blocks.free(block);

        assertThat(blocks.array(blocks.allocate(32 << 10))).isSameAs(page);
    }

    @Test
    void blocksNeverOverlapAndTheirPagesGoBack() {
        var random = new Random(1);
        List<Long> live = new ArrayList<>();
        for (int step = 0; step < 40_000 || !live.isEmpty(); step++) {
            if (step < 40_000 && (live.isEmpty() || random.nextInt(5) < (step / 5_000 % 2 == 0 ? 4 : 1))) {
                long block = blocks.allocate(random.nextInt(1 << random.nextInt(16)));
                assertThat(blocks.next(block)).isZero();
                assertThat(blocks.used(block)).isZero();
                int first = Blocks.first(block);
                Arrays.fill(blocks.array(block), first, first + blocks.capacity(block), patternOf(block));
                blocks.setNext(block, block);
                live.add(block);
            } else {
                long block = live.remove(random.nextInt(live.size()));
                int first = Blocks.first(block);
                assertThat(Arrays.stream(blocks.array(block), first, first + blocks.capacity(block))
                                .allMatch(word -> word == patternOf(block)))
                        .isTrue();
                assertThat(blocks.next(block)).isEqualTo(block);
                blocks.free(block);
            }
        }
        blocks.releaseEmptyPages();
        assertThat(blocks.heldBytes()).isZero();
    }

    @Test
    void aBlockThatStaysDoesNotKeepItsPageFromBeingUsed() {
        for (int i = 0; i < 100_000; i++) {
            long block = blocks.allocate(200);
            if (i % 100 != 0) {
                blocks.free(block);
            }
        }
        assertThat(blocks.heldBytes()).isLessThanOrEqualTo(1 << 20);
    }

    private static int patternOf(long block) {
        return (int) (block * 0x9E3779B97F4A7C15L >>> 32);
    }
}
