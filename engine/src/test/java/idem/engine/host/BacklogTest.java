package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Threads;
import idem.engine.run.Direction;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private long allocatedBytes;

    private final Backlog backlog = new Backlog(1_000, new Threads() {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public boolean areWanted() {
            return false;
        }

        @Override
        public long allocatedBytes() {
            return allocatedBytes;
        }
    });

    private void see(int epoch, int committed, boolean huddled) {
        backlog.see(new Direction.Standing(epoch, committed, false, 0, false, huddled, false, 0));
    }

    @Test
    void aRunThatIsSpreadMayAllocateWhatItLikes() {
        see(2, 1, false);
        allocatedBytes = 1 << 30;
        backlog.add(400);
        assertThat(backlog.isHalfFull()).isFalse();
    }

    @Test
    void aHuddledRunAsksForACheckpointAndThenWaitsForItsCommit() {
        allocatedBytes = 1 << 30;
        see(3, 1, true);
        assertThat(backlog.isHalfFull()).isFalse();
        allocatedBytes += 300;
        assertThat(backlog.isHalfFull()).isTrue();
        assertThat(backlog.isFull()).isFalse();
        allocatedBytes += 300;
        see(4, 1, true);
        assertThat(backlog.isFull()).isTrue();
        see(5, 4, true);
        assertThat(backlog.isHalfFull()).isFalse();
    }
}
