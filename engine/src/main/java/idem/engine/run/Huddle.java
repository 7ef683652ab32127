package idem.engine.run;

import idem.engine.ports.Member;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a small run that leaves a cluster idle onto one node, for a term. Such a run spends its time waiting for
 * packets, and on one node it has none to wait for.
 *
 * <p>Only a trial shows whether that is faster, and a program may change its ways. So the run is spread again when its
 * term is up, or it has slowed down, or it has grown. Terms get longer while they pay, and the pauses between them while
 * they don't. A new leader knows of no term, and so begins by spreading the run.
 */
final class Huddle {
    /** Any run that is submitted to enough nodes has more. A few shards may come to share a node by chance. */
    private static final int LEAST_SHARDS = 16;

    private static final long MOST_BYTES = 16 << 20;

    /** On small nodes the state may take only a sixteenth of the heap, since a backlog may take a quarter. */
    private static final int STATES_PER_BACKLOG = 4;

    /** About what a shard takes in memory beyond its state. */
    private static final long SHARD_BYTES = 4 << 10;

    /** A run that is starting, ending or recovering is idle too, but not for this long. */
    private static final long LEAST_LIGHT_NS = 2_500_000_000L;

    /** A run's first moments on its node go on restoring its shards, and say nothing of its pace. */
    private static final long SETTLING_NS = 3_000_000_000L;

    private static final long FIRST_TERM_NS = 15_000_000_000L;
    private static final long LONGEST_TERM_NS = 8 * FIRST_TERM_NS;

    private long pauseNs = LEAST_LIGHT_NS;
    private long termNs = FIRST_TERM_NS;

    /** Since when a run that is spread has been fit to huddle. */
    private OptionalLong lightSinceNs = OptionalLong.empty();

    private @Nullable Term term;

    private record Term(long settledNs, long endNs, double spreadStepsPerSecond) {}

    /**
     * Says whether all of a run was moved onto one node at once, though there are others. Some of those may have failed
     * since. A run that began on a lone node, or was left on it as the others failed, did not huddle there.
     */
    static boolean holds(Course course, List<Member> members) {
        Owner owner = course.shards().getFirst().owner();
        return course.shards().size() >= LEAST_SHARDS
                && owner.incarnation() > Course.FIRST_INCARNATION
                && members.stream().filter(member -> !member.draining()).count() >= Pulse.LEAST_NODES / 2
                && course.shards().stream().allMatch(shard -> shard.owner().equals(owner));
    }

    /** Says whether a run that {@link #holds} should stay where it is. Ask just after a commit. */
    boolean goesOn(Course course, Pulse pulse, long nowNs) {
        // A run that stands still is about to end, or to be given more slack.
        boolean slower = term != null
                && nowNs - term.settledNs >= 0
                && pulse.stepsPerSecond() > 0
                && pulse.stepsPerSecond() < term.spreadStepsPerSecond;
        boolean pays = isSmall(course, pulse) && !slower;
        if (term != null && pays && nowNs - term.endNs < 0) {
            return true;
        }
        termNs = pays ? Math.min(2 * termNs, LONGEST_TERM_NS) : FIRST_TERM_NS;
        pauseNs = pays ? LEAST_LIGHT_NS : Math.max(2 * pauseNs, FIRST_TERM_NS);
        term = null;
        return false;
    }

    /** Returns the moves that begin a term, or none. Ask just after each commit of a run that is spread. */
    List<RunCommand.Move> begin(Course course, Pulse pulse, List<Member> members, long nowNs) {
        List<Member> willing = members.stream()
                .filter(member -> !member.draining() && !member.voter())
                .toList();
        term = null;
        boolean light = course.shards().size() >= LEAST_SHARDS
                && !willing.isEmpty()
                && pulse.isLight(members)
                && isSmall(course, pulse);
        lightSinceNs = light ? OptionalLong.of(lightSinceNs.orElse(nowNs)) : OptionalLong.empty();
        if (nowNs - lightSinceNs.orElse(nowNs) < pauseNs) {
            return List.of();
        }
        lightSinceNs = OptionalLong.empty();
        term = new Term(nowNs + SETTLING_NS, nowNs + termNs, pulse.stepsPerSecond());
        // Drawn, so that runs don't all choose the same.
        int node =
                willing.get(new SplittableRandom(nowNs).nextInt(willing.size())).node();
        return IntStream.range(0, course.shards().size())
                .mapToObj(shard -> new RunCommand.Move(shard, node))
                .toList();
    }

    static boolean isSmall(Course course, Pulse pulse) {
        long bytes = pulse.heapBytes() + SHARD_BYTES * course.shards().size();
        return bytes <= Math.min(MOST_BYTES, pulse.backlogLimitBytes() / STATES_PER_BACKLOG);
    }
}
