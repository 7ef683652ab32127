package idem.engine.coordinator;

import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.run.ExecutionState;
import idem.engine.run.RunCommand;
import idem.engine.run.ShardRecord;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides what becomes of a run that has filled a node: it is dealt out again, waits for nodes that are away, or is given up.
 * The coordinator calls it under its own lock.
 */
final class MemoryPolicy {
    private final Network network;
    private final Proposer proposer;
    private final NodePool pool;
    private final ShardMover mover;
    private final HeapOverflows overflows = new HeapOverflows();
    private Function<String, CompletableFuture<?>> outOfMemory;
    private boolean hasGivenUp;

    MemoryPolicy(Network network, Proposer proposer, NodePool pool, ShardMover mover) {
        this.network = network;
        this.proposer = proposer;
        this.pool = pool;
        this.mover = mover;
        outOfMemory = why -> proposer.propose(new RunCommand.Fail(why));
    }

    /** As {@link Coordinator#whenOutOfMemory}. */
    void whenOutOfMemory(Function<String, CompletableFuture<?>> action) {
        outOfMemory = action;
    }

    boolean hasGivenUp() {
        return hasGivenUp;
    }

    void giveUp(String why) {
        hasGivenUp = true;
        proposer.attempt(() -> outOfMemory.apply(why));
    }

    void hear(EpochContext now, int node, Report.NodeRestarted restarted) {
        pool.needEveryHeap();
        for (Member member : pool.live()) {
            if (member.node() == node && !overflows.allowsRestarts(now.execution(), member.disk(), restarted.times())) {
                giveUp(restarted.why());
            }
        }
    }

    /**
     * A run that fills a node fails only where it would have, had no shard ever moved, no task been shared and no node been away, or when deals
     * don't help. A report counts though its shards have moved since: a full node is often suspected before it can tell.
     *
     * @param awaitNodes is run if only the nodes that are away could make room
     */
    void hear(EpochContext now, int node, Report.OutOfMemory full, Runnable awaitNodes) {
        pool.needEveryHeap();
        ExecutionState execution = now.execution();
        boolean current = execution.shards().stream()
                .map(ShardRecord::owner)
                .anyMatch(owner -> owner.node() == node && owner.incarnation() <= full.epoch());
        byte[] answer = new Direction.DealtAgain(full.epoch()).toPacket();
        if (!current && overflows.isAnswered(full.epoch())) {
            network.toHost(node, answer);
            return;
        }
        if (proposer.isDeciding() || pool.admitted().isEmpty()) {
            return;
        }
        if (full.sharedTasks()) {
            network.toHost(node, answer);
            if (current) {
                mover.abandonMoves();
                mover.deal(now);
            }
            return;
        }
        List<Member> all =
                Stream.concat(pool.live().stream(), pool.suspected().stream()).toList();
        boolean partedAmongAll = now.rebalancer().wouldPart(full.shards(), all);
        boolean partedNow = (current || partedAmongAll) && now.rebalancer().wouldPart(full.shards(), pool.admitted());
        Set<Integer> disks = NodePool.disksOf(all.stream()
                .filter(member -> member.node() == node || member.former() == node)
                .toList());
        if (partedNow && overflows.allowsDeal(execution, disks, NodePool.disksOf(pool.away()))) {
            network.toHost(node, answer);
            mover.abandonMoves();
            mover.deal(now);
        } else if (partedNow || !partedAmongAll) {
            giveUp(full.why());
        } else if (current) {
            // The host repeats its report until they are back, or have been removed.
            awaitNodes.run();
        }
    }
}
