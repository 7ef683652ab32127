package idem.engine.run;

import static idem.engine.run.Courses.members;
import static idem.engine.run.Courses.moved;
import static idem.engine.run.Courses.placed;
import static idem.engine.run.Report.Usage.NO_RECEIVER;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.ports.Member;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the shards of a run that waits for packets are brought together. */
class StewardTest {
    private static final int NODES = 8;
    private static final int SHARDS = 48;
    private static final long ROOM_BYTES = 128 << 20;
    private static final long TOO_LARGE_TO_HUDDLE = 4 << 20;
    private static final IntUnaryOperator RING = shard -> (shard + 1) % SHARDS;

    private final Steward steward = new Steward(new Cadence(0), 0);
    private final Loads loads = new Loads(SHARDS);
    private List<Member> members = members(NODES);
    private Course course = placed(SHARDS, loads, members);
    private long nowNs = 10_000_000_000L;
    private IntToDoubleFunction coresOf = _ -> 0.01;
    private IntToDoubleFunction stepsPerSecondOf = _ -> 10;
    private long bytesPerShard = TOO_LARGE_TO_HUDDLE;

    @Test
    void aRingCrossesOnceForEachNodeAndThenStaysPut() {
        review(0, RING);
        assertThat(crossings(RING)).isEqualTo(NODES);
        assertThat(members).allMatch(member -> Collections.frequency(owners(), member.node()) == SHARDS / NODES);
        assertThat(review(60, RING)).isEmpty();
    }

    @Test
    void aChainIsFollowedFromItsHeadWhateverItsShardsNumbers() {
        IntUnaryOperator backwards = shard -> shard == 0 ? NO_RECEIVER : shard - 1;
        review(0, backwards);
        assertThat(crossings(backwards)).isEqualTo(NODES - 1);
    }

    @Test
    void shardsThatAllFeedOneStayPut() {
        assertThat(review(0, shard -> shard == 0 ? NO_RECEIVER : 0)).isEmpty();
    }

    @Test
    void aBusyRingStaysPut() {
        coresOf = _ -> 0.05;
        assertThat(review(0, RING)).isEmpty();
    }

    @Test
    void busyNeighboursAreNotPutOnOneNode() {
        coresOf = shard -> shard < 6 ? 0.2 : 0.001;
        assertThat(review(0, RING)).isEmpty();
    }

    @Test
    void aChainThatNoLongerWorksStaysPut() {
        stepsPerSecondOf = shard -> shard == 0 ? 10 : 0;
        assertThat(review(0, RING)).isEmpty();
    }

    @Test
    void aRingThatKeepsBeingScatteredIsLinedUpEverMoreSeldom() {
        Course scattered = course;
        long times = 0;
        for (int round = 0; round < 100; round++) {
            course = scattered;
            times += review(10, RING).isEmpty() ? 0 : 1;
        }
        assertThat(times).isEqualTo(7);
    }

    @Test
    void aRunThatBeganOnALoneNodeHasNotHuddled() {
        assertThat(Huddle.holds(placed(SHARDS, loads, members(1)), members)).isFalse();
    }

    @Test
    void aRingThatTakesMuchOfItsNodesMemoryStaysPut() {
        bytesPerShard = ROOM_BYTES / 5;
        assertThat(review(0, RING)).isEmpty();
    }

    @Test
    void aRingThatWouldTakeLongToFetchStaysPut() {
        var layer = new Layer(course.epoch(), new BlobRef("", 8 << 20, List.of(0)), 0, 8 << 20);
        course = course.commit(new RunCommand.Commit(
                course.epoch(),
                Collections.nCopies(SHARDS, new RunCommand.NewLayer(List.of(layer), 0)),
                RunCommand.Verdict.MOVING));
        assertThat(review(0, RING)).isEmpty();
    }

    @Test
    void aRingThatHasFilledANodeStaysPut() {
        steward.keepApart();
        assertThat(review(0, RING)).isEmpty();
    }

    @Test
    void aHuddleIsJudgedOnlyOnceItHasSettled() {
        huddle();
        assertThat(owners()).containsOnly(owners().getFirst());
        stepsPerSecondOf = _ -> 5;
        assertThat(review(1, RING)).isEmpty();
        assertThat(review(3, RING)).hasSize(SHARDS);
    }

    @Test
    void aHuddleThatHasGrownIsSpreadAtOnce() {
        huddle();
        bytesPerShard = TOO_LARGE_TO_HUDDLE;
        assertThat(review(0, RING)).hasSize(SHARDS);
    }

    @Test
    void nothingIsBroughtTogetherOnSixNodes() {
        members = members(6);
        course = placed(SHARDS, loads, members);
        List<Integer> before = owners();
        huddle();
        assertThat(owners()).isEqualTo(before);
    }

    private void huddle() {
        bytesPerShard = 0;
        review(0, RING);
        review(3, RING);
    }

    private List<RunCommand.Move> review(int secondsLater, IntUnaryOperator receiverOf) {
        nowNs += secondsLater * 1_000_000_000L;
        List<Report.Checkpoint> checkpoints = IntStream.range(0, SHARDS)
                .mapToObj(shard -> new Report.Checkpoint(
                        shard, new RunCommand.NewLayer(List.of(), 0), Census.NOTHING, usage(shard, receiverOf)))
                .toList();
        loads.measure(checkpoints, course);
        var epoch = new OpenEpoch(course);
        epoch.hear(
                owners().getFirst(),
                new Report.Status(
                        course.epoch(),
                        true,
                        false,
                        false,
                        false,
                        "",
                        ROOM_BYTES,
                        List.of(),
                        new Progress(0, 0),
                        Exposure.NONE,
                        checkpoints));
        Pulse pulse = epoch.pulse(epoch.busyShares(Map.of()).getMax(), true);
        List<RunCommand.Move> moves = steward.review(course, loads, pulse, members, nowNs);
        course = moved(course, moves);
        return moves;
    }

    private Report.Usage usage(int shard, IntUnaryOperator receiverOf) {
        return new Report.Usage(
                coresOf.applyAsDouble(shard),
                stepsPerSecondOf.applyAsDouble(shard),
                0,
                bytesPerShard,
                receiverOf.applyAsInt(shard));
    }

    private long crossings(IntUnaryOperator receiverOf) {
        List<Integer> owners = owners();
        return IntStream.range(0, SHARDS)
                .filter(shard -> receiverOf.applyAsInt(shard) != NO_RECEIVER)
                .filter(shard -> !owners.get(shard).equals(owners.get(receiverOf.applyAsInt(shard))))
                .count();
    }

    private List<Integer> owners() {
        return course.shards().stream().map(shard -> shard.owner().node()).toList();
    }
}
