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

    private final Steward steward = new Steward(new Cadence(0));
    private final Loads loads = new Loads(SHARDS);
    private List<Member> members = members(NODES);
    private Course course = placed(SHARDS, loads, members);
    private long nowNs = 10_000_000_000L;
    private double coresPerShard = 0.01;
    private double stepsPerSecond = 10;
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
        coresPerShard = 0.05;
        assertThat(review(0, RING)).isEmpty();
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
        stepsPerSecond /= 2;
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
        List<Report.Usage> usages = IntStream.range(0, SHARDS)
                .map(receiverOf)
                .mapToObj(receiver -> new Report.Usage(coresPerShard, stepsPerSecond, 0, bytesPerShard, receiver))
                .toList();
        var pulse = new Pulse(usages, coresPerShard * SHARDS / members.size(), true, ROOM_BYTES);
        List<RunCommand.Move> moves = steward.review(course, loads, pulse, members, nowNs);
        course = moved(course, moves);
        return moves;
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
