package idem.engine.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChainTest {
    private static final Naming NAMING = new Naming() {
        @Override
        public boolean isWired(long id) {
            return true;
        }

        @Override
        public String nameOf(long wiredId) {
            return "object-" + wiredId;
        }

        @Override
        public int numberOf(Class<?> type) {
            return 0;
        }

        @Override
        public String classNumbered(int number) {
            return "Class" + number;
        }
    };

    @Test
    void afterAnyNumberOfHopsItIsSmallHasLostNoTimeAndNamesTheLongestWait() {
        var random = new SplittableRandom(1);
        var chain = new Chain(WaitKind.START, Span.NO_NODE, 5);
        long totalUs = 0;
        long longestAtUs = 0;
        for (int hop = 0; hop < 10_000; hop++) {
            long lengthUs = random.nextInt(30_000);
            WaitKind kind = WaitKind.ALL[random.nextInt(WaitKind.ALL.length)];
            chain.add(
                    kind,
                    random.nextInt(1000),
                    random.nextInt(50),
                    kind.isHop() ? -1 : random.nextInt(1 << 20),
                    lengthUs);
            totalUs += lengthUs;
            if (hop == 77) {
                longestAtUs = chain.endUs();
                chain.add(WaitKind.CHECKPOINT, 599, 3, 400_000, 2_000_000);
                totalUs += 2_000_000;
            }
            chain = Chain.decode(chain.encode());
        }

        assertThat(chain.encode().length).isLessThan(180);
        ResultTrace trace = chain.endAt("result", NAMING);
        assertThat(trace.publishedUs()).isEqualTo(5 + totalUs);
        long atUs = longestAtUs - (longestAtUs - 5) % 1000;
        assertThat(trace.spans())
                .contains(new Span(
                        WaitKind.CHECKPOINT,
                        599,
                        Span.NO_NODE,
                        "Class3",
                        "object-400000",
                        atUs,
                        atUs + 2_000_000,
                        2_000_000));
    }
}
