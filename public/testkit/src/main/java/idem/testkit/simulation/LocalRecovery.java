package idem.testkit.simulation;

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
        if (reassign.cause() == RunCommand.Cause.LOST_CHECKPOINT) {
            if (!cluster.storage.hasMissedCheckpoint()) {
                breach.accept("every shard started afresh, though no checkpoint was out of reach");
            }
            return;
        }
        long sinceNs = cluster.proposedNs.getOrDefault(command, cluster.timeline.nowNs()) - LATELY_NS;
        for (RunCommand.Move move : reassign.moves()) {
            Node owner = cluster.nodes.get(before.ownerOf(move.shard()));
            boolean lost = owner.isDead() || cluster.suspectedNs.getOrDefault(owner.number, Long.MIN_VALUE) > sinceNs;
            if (!lost && (move.cause() == RunCommand.Cause.LOST_NODE || !hadBrokenWire(owner.machine, sinceNs))) {
                breach.accept(
                        "shard " + move.shard() + " was rolled back, though its node has not lately been suspected");
            }
        }
    }

    /** Only that is a reason to set a node aside. The network is asked, since the coordinator's word would prove nothing. */
    private boolean hadBrokenWire(Machine machine, long sinceNs) {
        return cluster.machines.stream()
                .anyMatch(other -> cluster.wires.lastLongCutNs(machine, other) > sinceNs
                        || cluster.wires.lastLongCutNs(other, machine) > sinceNs);
    }
}
