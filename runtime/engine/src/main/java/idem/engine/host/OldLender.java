package idem.engine.host;

import idem.engine.placement.Lending;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Chooses the shards whose tasks a node lends. */
final class OldLender {
    /** The work that a node keeps at the head of its queues. A loan takes about this long to come back. */
    private static final long KEPT_NS = 500_000_000;

    private OldLender() {}

    private record Rest(ShardRunner runner, long ns, long keptNs) {}

    /** Each shard gives the same part of what it has, so that they all stay as far ahead as each other. */
    static void lend(List<Lending.Share> shares, Collection<ShardRunner> runners) {
        double allNs = (double) runners.stream()
                .map(ShardRunner::status)
                .mapToLong(ShardStatus::lendableNs)
                .sum();
        double wantedNs = (double) shares.stream().mapToLong(Lending.Share::ns).sum();
        Queue<Rest> rests = new PriorityQueue<>(Comparator.comparingLong(rest -> -rest.ns));
        for (ShardRunner runner : runners) {
            double part = (double) runner.status().lendableNs() / Math.max(1, allNs);
            rests.add(new Rest(runner, (long) (part * wantedNs), (long) (part * KEPT_NS)));
        }
        for (Lending.Share share : shares) {
            for (long leftNs = share.ns(); leftNs > 0 && !rests.isEmpty(); ) {
                Rest rest = rests.remove();
                long ns = Math.min(leftNs, rest.ns);
                rest.runner.send(shard -> shard.lend(share.borrower(), ns, rest.keptNs));
                leftNs -= ns;
                if (ns < rest.ns) {
                    rests.add(new Rest(rest.runner, rest.ns - ns, rest.keptNs));
                }
            }
        }
    }
}
