package idem.engine.coordinator;

import idem.engine.ports.Member;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Notices when nodes are lost one after another. After a single loss a checkpoint would only hold up the replay. But when the next
 * loss is near, each recovery is followed by one at once, or the replays would grow until the run made no progress.
 *
 * <p>A node that falls silent at such a time has probably gone too, so the run does without it before any verdict. Being wrong costs
 * one replay, as a false verdict does. Only a loss that the control group has confirmed allows the next such guess, so guesses can't feed on each other.
 */
final class ChurnDetector {
    private static final long MOST_GAP_NS = 7_000_000_000L;

    /** In a smaller cluster, one node's shards are too much to replay on a guess. */
    private static final int LEAST_NODES_TO_PRESUME = 8;

    private List<Member> live = List.of();
    private OptionalLong lostNs = OptionalLong.empty();
    private boolean mayPresume;
    private Set<Integer> presumedLost = Set.of();
    private OptionalLong recoveredNs = OptionalLong.empty();
    private boolean wantsCheckpoint;

    /** Takes the nodes that the control group holds to be live. */
    void see(List<Member> members, long nowNs) {
        if (members.equals(live)) {
            return;
        }
        // A node that has restarted has a new number. When many do, as after a power cut, a silent one is on its way.
        Set<Integer> disks = members.stream().map(Member::disk).collect(Collectors.toSet());
        if (live.stream().anyMatch(member -> !member.draining() && !disks.contains(member.disk()))) {
            mayPresume = isRecent(lostNs, nowNs);
            lostNs = OptionalLong.of(nowNs);
        }
        live = List.copyOf(members);
    }

    void accused(Set<Integer> nodes, long nowNs) {
        if (!nodes.containsAll(presumedLost)) {
            presumedLost = Set.of();
        }
        Set<Integer> silent =
                live.stream().map(Member::node).filter(nodes::contains).collect(Collectors.toSet());
        if (mayPresume && silent.size() == 1 && isRecent(lostNs, nowNs) && live.size() >= LEAST_NODES_TO_PRESUME) {
            mayPresume = false;
            presumedLost = silent;
        }
    }

    boolean presumesLost(Member member) {
        return presumedLost.contains(member.node());
    }

    void recovered(long nowNs) {
        wantsCheckpoint |= isRecent(recoveredNs, nowNs);
        recoveredNs = OptionalLong.of(nowNs);
    }

    void committed() {
        wantsCheckpoint = false;
    }

    boolean wantsCheckpoint() {
        return wantsCheckpoint;
    }

    private static boolean isRecent(OptionalLong atNs, long nowNs) {
        return atNs.isPresent() && nowNs - atNs.getAsLong() < MOST_GAP_NS;
    }
}
