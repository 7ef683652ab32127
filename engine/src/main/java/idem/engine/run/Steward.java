package idem.engine.run;

import idem.engine.ports.Member;
import java.util.List;

/** Chooses the moves that a run makes of its own accord. They come just after a commit, when there is least to replay. */
final class Steward {
    private static final long FIRST_LINE_UP_GAP_NS = 10_000_000_000L;

    private final Cadence cadence;
    private final Huddle huddle = new Huddle();
    private boolean mayGather = true;
    private long lineUpGapNs = FIRST_LINE_UP_GAP_NS;
    private long lineUpDueNs;

    /** Shards of this incarnation or an older one may have been lined up. */
    private int linedUpIn = -1;

    Steward(Cadence cadence, long nowNs) {
        this.cadence = cadence;
        lineUpDueNs = nowNs;
    }

    /** A run that has filled one node without warning could fill one after another. */
    void keepApart() {
        mayGather = false;
    }

    /** An earlier leader may have lined the run up, and lost a node since. */
    void takeOver(Course course, int owners) {
        if (course.committed() > 0 && owners >= Pulse.LEAST_NODES - 1) {
            linedUpIn = course.epoch();
        }
    }

    boolean mayBeLinedUp(Course course) {
        return course.shards().stream().anyMatch(shard -> shard.owner().incarnation() <= linedUpIn);
    }

    List<RunCommand.Move> review(Course course, Loads loads, Pulse pulse, List<Member> members, long nowNs) {
        if (Huddle.holds(course, members)) {
            boolean stays = Placement.evacuate(course, loads, members).isEmpty() && huddle.goesOn(course, pulse, nowNs);
            return stays ? List.of() : Placement.place(course.allShards(), course, loads, members);
        }
        List<RunCommand.Move> moves = Placement.evacuate(course, loads, members);
        if (moves.isEmpty() && mayGather) {
            moves = huddle.begin(course, pulse, members, nowNs);
        }
        if (moves.isEmpty() && mayGather && cadence.allowsBalancing(nowNs)) {
            moves = lineUp(course, loads, pulse, members, nowNs);
        }
        if (moves.isEmpty() && cadence.allowsBalancing(nowNs)) {
            moves = Placement.improve(course, loads, members);
        }
        if (!moves.isEmpty()) {
            cadence.balanced(nowNs);
        }
        return moves;
    }

    /** Each time makes the next wait twice as long, in case balancing keeps undoing it. */
    private List<RunCommand.Move> lineUp(Course course, Loads loads, Pulse pulse, List<Member> members, long nowNs) {
        if (nowNs - lineUpDueNs < 0 || !pulse.isLight(members) || Huddle.isSmall(course, pulse)) {
            return List.of();
        }
        List<RunCommand.Move> moves = Procession.lineUp(course, pulse);
        if (moves.isEmpty() || !Placement.staysCalm(moves, course, loads, members)) {
            return List.of();
        }
        lineUpDueNs = nowNs + lineUpGapNs;
        lineUpGapNs *= 2;
        linedUpIn = course.epoch() + 1;
        return moves;
    }
}
