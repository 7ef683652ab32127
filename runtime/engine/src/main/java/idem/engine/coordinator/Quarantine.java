package idem.engine.coordinator;

import idem.engine.ports.Member;
import idem.engine.protocol.Report;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps shards off nodes that can reach the leader but not each other. One such pair would hold a run up for as long as
 * the fault lasted, though its work can be done anywhere.
 *
 * <p>An overloaded cluster complains too, and every move adds to its load. But its complaints come and go, while those of
 * a broken pair last. So the more nodes seem to be at fault, the longer a complaint must last to be acted on.
 */
final class Quarantine {
    /** A node that is let back too early costs another stall, so each of its terms is twice the last. */
    private static final long FIRST_TERM_NS = 60_000_000_000L;

    private static final long WAIT_NS_PER_HOST = 10_000_000;
    private static final long WAIT_NS_PER_FURTHER_CULPRIT = 2_000_000_000;
    private static final long MOST_WAIT_NS = 60_000_000_000L;

    /**
     * A node that is swamped, as by the state of a shard that it has just been given, hears and is heard late, and the
     * next one would fare no better. A broken pair soon stalls its run, and then nobody is swamped, unless by another run.
     */
    private static final long SWAMPED_GRACE_NS = 30_000_000_000L;

    /** A complaint outlasts its cause until the next report. */
    private static final long RECOVERY_NS = 3_000_000_000L;

    private static final System.Logger LOG = System.getLogger(Quarantine.class.getName());

    private final Map<Integer, Term> terms = new HashMap<>();
    private final Map<List<Integer>, Complaint> complaints = new HashMap<>();

    private record Term(long endNs, long lengthNs) {}

    private record Complaint(long firstNs, long dueNs) {}

    /** Sets aside, the worst first, enough of {@code owners} that no complaint is left among the rest. */
    void judge(Map<Integer, Report.Status> statuses, Set<Integer> owners, long nowNs) {
        List<List<Integer>> broken = new ArrayList<>();
        statuses.forEach((node, status) -> status.unreachable().forEach(peer -> broken.add(List.of(node, peer))));
        broken.removeIf(pair -> pair.stream().anyMatch(node -> !owners.contains(node) || holds(node, nowNs)));
        complaints.keySet().retainAll(new HashSet<>(broken));
        if (broken.isEmpty()) {
            return;
        }
        long held = terms.keySet().stream().filter(node -> holds(node, nowNs)).count();
        long waitNs = Math.min(
                MOST_WAIT_NS,
                WAIT_NS_PER_HOST * owners.size()
                        + WAIT_NS_PER_FURTHER_CULPRIT * (held + culprits(broken).size() - 1));
        broken.removeIf(pair -> isExcused(pair, statuses, waitNs, nowNs));
        if (!broken.isEmpty()) {
            prolongTerms(nowNs + FIRST_TERM_NS + waitNs, nowNs);
        }
        for (int node : culprits(broken)) {
            Term last = terms.get(node);
            long lengthNs = last == null ? FIRST_TERM_NS : 2 * last.lengthNs;
            terms.put(node, new Term(nowNs + lengthNs + waitNs, lengthNs));
            LOG.log(Level.DEBUG, () -> "node " + node + " is out of touch with other hosts, and is set aside");
        }
    }

    /** Lists the members that may be given shards, which is all of them rather than none that wants any. */
    List<Member> admitted(List<Member> live, long nowNs) {
        if (terms.isEmpty()) {
            return live;
        }
        List<Member> admitted =
                live.stream().filter(member -> !holds(member.node(), nowNs)).toList();
        return admitted.stream().noneMatch(Member::takesShards) ? live : admitted;
    }

    /** Breaks may be found in waves. A node that was let back while the next wave is being waited out would begin another. */
    private void prolongTerms(long leastEndNs, long nowNs) {
        terms.replaceAll((node, term) ->
                holds(node, nowNs) && term.endNs - leastEndNs < 0 ? new Term(leastEndNs, term.lengthNs) : term);
    }

    /** Of each pair, blames the node that is in more of them, unless one is blamed already. */
    private static Set<Integer> culprits(List<List<Integer>> broken) {
        Map<Integer, Integer> counts = new HashMap<>();
        broken.forEach(pair -> pair.forEach(node -> counts.merge(node, 1, Integer::sum)));
        Comparator<Integer> byBlame = Comparator.<Integer>comparingInt(node -> counts.getOrDefault(node, 0))
                .thenComparing(Comparator.reverseOrder());
        Set<Integer> culprits = new TreeSet<>();
        broken.stream()
                .sorted(Comparator.comparing(pair -> Collections.max(pair, byBlame), byBlame.reversed()))
                .forEach(pair -> {
                    if (Collections.disjoint(pair, culprits)) {
                        culprits.add(Collections.max(pair, byBlame));
                    }
                });
        return culprits;
    }

    private boolean isExcused(List<Integer> pair, Map<Integer, Report.Status> statuses, long waitNs, long nowNs) {
        Complaint complaint = complaints.getOrDefault(pair, new Complaint(nowNs, nowNs));
        boolean swamped = pair.stream().map(statuses::get).anyMatch(status -> status != null && status.swamped());
        if (swamped && nowNs - complaint.firstNs < SWAMPED_GRACE_NS) {
            complaint = new Complaint(complaint.firstNs, nowNs + RECOVERY_NS);
        }
        complaints.put(pair, complaint);
        return nowNs - complaint.firstNs < waitNs || nowNs - complaint.dueNs < 0;
    }

    private boolean holds(int node, long nowNs) {
        Term term = terms.get(node);
        return term != null && nowNs - term.endNs < 0;
    }
}
