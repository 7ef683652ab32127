package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import idem.examples.firehose.Firehose;
import org.junit.jupiter.api.Test;

/** A node whose heap has room to spare lets its logs grow past the usual limit. */
class RoomForLogsTest {
    private static final long LIMIT_BYTES = 128 << 10;
    private static final long SMALL_HEAP_BYTES = 256 << 20;
    private static final long LARGE_HEAP_BYTES = 1 << 30;
    private static final Workload MANY_REQUESTS =
            Workload.sized(Firehose.class, "requests=200000", "futures=0", "work=1");

    @Test
    void aLargeHeapNeedsFewerCheckpoints() {
        long inSmall = checkpoints(MANY_REQUESTS, SMALL_HEAP_BYTES, LIMIT_BYTES);

        assertThat(checkpoints(MANY_REQUESTS, LARGE_HEAP_BYTES, LIMIT_BYTES)).isLessThan(inSmall * 2 / 3);
    }

    @Test
    void stateTakesTheExtraRoom() {
        Workload grid = Workload.example("stencil");
        long limitBytes = 2 << 10;

        assertThat(checkpoints(grid, LARGE_HEAP_BYTES, limitBytes))
                .isGreaterThan(checkpoints(grid, SMALL_HEAP_BYTES, limitBytes) * 9 / 10);
    }

    @Test
    void aRunThatFillsTheHeapAfterUsingTheExtraRoomGoesOnWithoutIt() {
        Script script = script(MANY_REQUESTS, LARGE_HEAP_BYTES, LIMIT_BYTES);
        script.runUntil(() -> script.count("backlog_bytes") > LIMIT_BYTES + LIMIT_BYTES / 8);
        long untilNs = script.cluster.timeline.nowNs() + 40 * MS;
        script.runUntil(() -> script.cluster.timeline.nowNs() > untilNs);

        GatheringTest.fill(script, 0);

        GatheringTest.assertFinishes(script);
        assertThat(script.count("peak_backlog_bytes")).as("of its next host").isLessThan(LIMIT_BYTES + LIMIT_BYTES / 8);
    }

    private static long checkpoints(Workload workload, long heapBytes, long limitBytes) {
        Script script = script(workload, heapBytes, limitBytes);
        GatheringTest.assertFinishes(script);
        return script.count("checkpoints");
    }

    private static Script script(Workload workload, long heapBytes, long limitBytes) {
        var settings = new HostSettings(1, heapBytes, limitBytes, new Tuning(MS, 8, 16 << 10, false));
        return new Script(workload, new Conditions(1, 3, settings, MS / 10, MS, MS, MS, SECOND, 0, 0));
    }
}
