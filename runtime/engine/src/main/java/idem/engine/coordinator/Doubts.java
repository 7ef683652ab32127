package idem.engine.coordinator;

import java.util.Collections;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;

/** The nodes that await a verdict, since their judges have accused them or they have raised an alarm. The coordinator calls it under its own lock. */
final class Doubts {
    /** A verdict that takes longer may never come. */
    private static final long VERDICT_NS = 3_000_000_000L;

    private Set<Integer> accused = Set.of();
    private Set<Integer> alarmed = Set.of();
    private Set<Integer> all = Set.of();
    private OptionalLong awaitedSinceNs = OptionalLong.empty();

    /** Takes those that are accused now, and says whether that adds to the doubts. */
    boolean accused(Set<Integer> nodes) {
        accused = nodes;
        return unite();
    }

    /** Likewise, for those that have raised alarms. */
    boolean alarmed(Set<Integer> nodes) {
        alarmed = nodes;
        return unite();
    }

    /** Lists none if they are too many for a rack among so many {@code live} nodes. The cluster is then probably overloaded, and must not be given more to do. */
    Set<Integer> among(int live) {
        return all.size() > Math.ceilDiv(live, 4) ? Set.of() : all;
    }

    /** Says whether some of the {@code owners} may be about to lose their shards. It never says so for long without a break. */
    boolean awaitsVerdict(Set<Integer> owners, long nowNs) {
        if (Collections.disjoint(owners, all)) {
            awaitedSinceNs = OptionalLong.empty();
            return false;
        }
        awaitedSinceNs = OptionalLong.of(awaitedSinceNs.orElse(nowNs));
        return nowNs - awaitedSinceNs.getAsLong() < VERDICT_NS;
    }

    private boolean unite() {
        Set<Integer> before = all;
        all = new HashSet<>(accused);
        all.addAll(alarmed);
        return !before.containsAll(all);
    }
}
