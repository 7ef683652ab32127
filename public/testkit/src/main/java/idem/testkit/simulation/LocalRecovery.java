package idem.testkit.simulation;

import idem.engine.run.ExecutionState;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks that a shard rolls back only when its node, a wire of that or a checkpoint is lost, and that no disk deletes one too soon. */
record LocalRecovery(Cluster cluster) implements Checker {
    /** A decision may be proposed well after its cause has passed, as when its leader was paused. */
    private static final long LATELY_NS = 10 * Timeline.SECOND;

    @Override
    public void committed(RunState before, @Nullable RunCommand command, RunState after, Consumer<String> breach) {
        before.execution()
                .layersInUse()
                .filter(cluster.storage::wasDropped)
                .forEach(layer ->
                        breach.accept("a disk was told to drop a layer of epoch " + layer.epoch() + " that is in use"));
        if (!(command instanceof RunCommand.Reassign reassign) || after.recoveries() == before.recoveries()) {
            return;
        }
        long sinceNs = cluster.proposedNs.getOrDefault(command, cluster.timeline.nowNs()) - LATELY_NS;
        if (reassign.cause() == RunCommand.Cause.LOST_CHECKPOINT) {
            if (!isExcused(before.execution(), after.execution(), sinceNs)) {
                breach.accept("every shard started afresh, though no checkpoint was out of reach");
            }
            return;
        }
        for (RunCommand.Move move : reassign.moves()) {
            Node owner = cluster.nodes.get(before.ownerOf(move.shard()));
            boolean lost = owner.isDead() || wasSuspected(owner, sinceNs);
            if (!lost && (move.cause() == RunCommand.Cause.LOST_NODE || !hadBrokenWire(owner.machine, sinceNs))) {
                breach.accept(
                        "shard " + move.shard() + " was rolled back, though its node has not lately been suspected");
            }
        }
    }

    /** A run may give a commit up only if that is gone. It may shelve one that is out of reach, and leave any for one that is further on. */
    private boolean isExcused(ExecutionState before, ExecutionState after, long sinceNs) {
        if (cluster.storage.hasMissedCheckpoint() || after.ranMs() > before.ranMs()) {
            return true;
        }
        boolean isShelved = after.shelved().stream().anyMatch(kept -> kept.ranMs() >= before.ranMs());
        return isShelved
                && (cluster.storage.hasMissedCheckpointForNow()
                        || before.shards().stream()
                                .flatMap(shard -> shard.checkpoint().stream())
                                .filter(layer -> !layer.isInitial())
                                .anyMatch(layer ->
                                        layer.blob().holders().stream().allMatch(disk -> wasAway(disk, sinceNs))));
    }

    private boolean wasAway(int disk, long sinceNs) {
        return cluster.machines.stream()
                .filter(machine -> machine.disk.id == disk && machine.node != null)
                .allMatch(machine -> cluster.nodes.stream()
                        .anyMatch(node -> node.machine.equals(machine) && wasSuspected(node, sinceNs)));
    }

    private boolean wasSuspected(Node node, long sinceNs) {
        return cluster.suspectedNs.getOrDefault(node.number, Long.MIN_VALUE) > sinceNs;
    }

    /** Only that is a reason to set a node aside. The network is asked, since the coordinator's word would prove nothing. */
    private boolean hadBrokenWire(Machine machine, long sinceNs) {
        return cluster.machines.stream()
                .anyMatch(other -> cluster.wires.lastLongCutNs(machine, other) > sinceNs
                        || cluster.wires.lastLongCutNs(other, machine) > sinceNs);
    }
}
