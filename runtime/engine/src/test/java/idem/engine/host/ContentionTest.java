package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ContentionTest {
    private long nowNs;
    private boolean othersMayRun = true;
    private final Contention contention = new Contention(1, () -> othersMayRun, () -> nowNs);

    private long deniedInTick(boolean behind) {
        var shard = new Queued(behind);
        nowNs += 20;
        contention.sample(List.of(shard), 0);
        return shard.deniedNs;
    }

    @Test
    void waitingToBeWokenByAnotherNodeIsNoLoad() {
        contention.packetCame();
        assertThat(deniedInTick(false)).isZero();
    }

    @Test
    void waitingToBeWokenByANeighbourOnTheSameNodeIs() {
        contention.packetCame();
        contention.woke();
        assertThat(deniedInTick(false)).isEqualTo(20);
    }

    @Test
    void soIsWaitingWithWorkInHandWhateverComes() {
        contention.packetCame();
        assertThat(deniedInTick(true)).isEqualTo(20);
    }

    @Test
    void butAWorkerThatNoOtherRunHasIsOnlySlowToWake() {
        othersMayRun = false;
        assertThat(deniedInTick(false)).isZero();
        assertThat(deniedInTick(true)).isEqualTo(20);
    }

    private static final class Queued implements Contention.Contender {
        private final boolean behind;
        long deniedNs;

        Queued(boolean behind) {
            this.behind = behind;
        }

        @Override
        public boolean isRunning() {
            return false;
        }

        @Override
        public boolean isQueued() {
            return true;
        }

        @Override
        public boolean isBehind() {
            return behind;
        }

        @Override
        public void denied(long ns) {
            deniedNs += ns;
        }
    }
}
