package idem.engine.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long MS = 1_000_000;

    private final List<String> lines = new ArrayList<>();
    private long nowNs;
    private final Timeline timeline = new Timeline(1, () -> nowNs, lines::add);

    private static final class Word extends Traced {
        private final int slot;

        Word(int slot) {
            this.slot = slot;
        }

        @Override
        protected int slot() {
            return slot;
        }

        @Override
        protected long id() {
            return slot;
        }

        @Override
        protected Class<?> type() {
            return String.class;
        }
    }

    @Test
    void aKeyIsReachedWhenItsLastObjectsShardLeaves() {
        var first = new ShardTimeline(timeline);
        var second = new ShardTimeline(timeline);
        first.reached(new Word(0), 100);
        first.reached(new Word(0), 200);
        first.did(WaitKind.MESSAGES, 0, null, WaitKind.FUTURE, 2 * MS);
        second.reached(new Word(3), 100);
        second.reached(new Word(4), Timeline.NO_KEY);
        second.did(WaitKind.MESSAGES, 0, null, WaitKind.CORE, 7 * MS);
        nowNs = 10 * MS;
        timeline.write();

        assertThat(lines).containsExactly("timeline, keys String 99 100 3000, keys String 100 200 8000");
    }

    @Test
    void idleTimeGoesToWhatEndedIt() {
        var shard = new ShardTimeline(timeline);
        shard.woke(new Word(0), Arrival.ofValueBatch(new byte[1], 0), 5 * MS);
        shard.did(WaitKind.RUNNING, 3 * MS, new Word(0), WaitKind.TASKS, 8 * MS);
        shard.did(WaitKind.TASKS, 2 * MS, null, WaitKind.FUTURE, 10 * MS);
        shard.woke(new Word(0), new Arrival(new byte[1], 2, 0, 0, 0), 11 * MS);
        timeline.write();

        assertThat(lines)
                .containsExactly("timeline, spent value:String 5000, spent running:String 3000, spent tasks 2000,"
                        + " spent requests:String 1000");
    }
}
