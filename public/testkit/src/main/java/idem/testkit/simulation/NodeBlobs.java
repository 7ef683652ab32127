package idem.testkit.simulation;

import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Retention;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A model of one node's access to the replicated store. */
final class NodeBlobs implements Blobs {
    private static final long RETRY_NS = 400 * Timeline.MS;
    /** No fetch that is much shorter than a host's patience excuses a run for going back. */
    private static final long LEAST_OUTAGE_NS = 14 * Timeline.SECOND;

    private final Node node;
    private final Cluster cluster;

    NodeBlobs(Node node, Cluster cluster) {
        this.node = node;
        this.cluster = cluster;
    }

    @Override
    public CompletableFuture<BlobRef> putCheckpoint(int epoch, byte[] content) {
        var put = new Put(new Disk.Copy(Storage.sha256(content), epoch), content);
        put.attempt();
        return put.done;
    }

    @Override
    public CompletableFuture<BlobRef> putDurable(byte[] content) {
        return putCheckpoint(Disk.DURABLE, content);
    }

    @Override
    public CompletableFuture<byte[]> get(BlobRef blob) {
        var done = new CompletableFuture<byte[]>();
        long startNs = cluster.timeline.nowNs();
        node.post(2 * latencyNs(), () -> fetch(blob, done, startNs));
        return done;
    }

    @Override
    public boolean isFullyHeld(int epoch, BlobRef checkpoint) {
        return cluster.machines.stream()
                        .filter(machine ->
                                machine.node != null && checkpoint.holders().contains(machine.disk.id))
                        .count()
                == checkpoint.holders().size();
    }

    @Override
    public void retainCheckpoints(Retention retention) {
        cluster.storage.retain(node.machine.disk, retention);
    }

    private void fetch(BlobRef blob, CompletableFuture<byte[]> done, long startNs) {
        boolean exists = false;
        for (Machine machine : cluster.machines) {
            byte[] content = machine.disk.read(blob.sha256());
            exists |= content != null;
            if (content != null && cluster.wires.canAsk(node.machine, machine)) {
                noteIfLate(blob, startNs);
                done.complete(content);
                return;
            }
        }
        noteIfLate(blob, startNs);
        if (!exists) {
            cluster.storage.miss(blob);
            done.completeExceptionally(new BlobGoneException("no disk has " + blob.sha256()));
        } else if (!done.isDone()) {
            node.post(RETRY_NS, () -> fetch(blob, done, startNs));
        }
    }

    private void noteIfLate(BlobRef blob, long startNs) {
        if (cluster.timeline.nowNs() - startNs > LEAST_OUTAGE_NS) {
            cluster.storage.missForNow(blob);
        }
    }

    private long latencyNs() {
        return cluster.dice.upTo(cluster.conditions.latencyNs());
    }

    /** Writes to a few disks, and to others whenever too few of those have confirmed in time. */
    private final class Put {
        final CompletableFuture<BlobRef> done = new CompletableFuture<>();
        private final Disk.Copy copy;
        private final byte[] content;

        Put(Disk.Copy copy, byte[] content) {
            this.copy = copy;
            this.content = content;
        }

        void attempt() {
            if (done.isDone()) {
                return;
            }
            List<Machine> chosen = cluster.dice.shuffled(cluster.machines).stream()
                    .filter(machine -> cluster.wires.canAsk(node.machine, machine))
                    .filter(machine -> !(cluster.shunsSlandered && cluster.slandered.contains(machine.node)))
                    .limit(Storage.COPIES)
                    .toList();
            var blob = new BlobRef(
                    copy.sha256(),
                    content.length,
                    chosen.stream().map(machine -> machine.disk.id).toList());
            Set<Integer> confirmed = new HashSet<>();
            for (Machine machine : chosen) {
                Node holder = Objects.requireNonNull(machine.node);
                holder.post(
                        latencyNs(),
                        () -> write(holder, () -> {
                            if (confirmed.add(machine.index) && confirmed.size() == cluster.storage.quorum()) {
                                done.complete(blob);
                            }
                        }));
            }
            node.post(RETRY_NS + cluster.conditions.syncNs(), this::attempt);
        }

        private void write(Node holder, Runnable confirmation) {
            holder.machine.disk.write(copy);
            holder.post(cluster.dice.upTo(cluster.conditions.syncNs()), () -> {
                if (cluster.storage.sync(holder.machine.disk, copy, content)) {
                    confirm(holder, confirmation);
                }
            });
        }

        private void confirm(Node holder, Runnable confirmation) {
            cluster.wires.send(holder.machine, node, confirmation);
        }
    }
}
