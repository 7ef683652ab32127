package idem.testkit.simulation;

import idem.engine.checkpoint.Layer;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.ShardRecord;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks that a shard rolls back only when its node or a checkpoint is lost, and that no disk deletes one too soon. */
record LocalRecovery(Cluster cluster) implements Checker {
    @Override
    public void committed(RunState before, @Nullable RunCommand command, RunState after, Consumer<String> breach) {
        for (ShardRecord shard : before.course().shards()) {
            for (Layer layer : shard.checkpoint()) {
                if (cluster.storage.wasDropped(layer)) {
                    breach.accept("a disk was told to drop a layer of epoch " + layer.epoch() + " that is in use");
                }
            }
        }
        if (!(command instanceof RunCommand.Reassign reassign) || after.recoveries() == before.recoveries()) {
            return;
        }
        if (reassign.cause() == RunCommand.Cause.LOST_CHECKPOINT) {
            if (!cluster.storage.hasMissedCheckpoint()) {
                breach.accept("every shard started afresh, though no checkpoint was out of reach");
            }
            return;
        }
        for (RunCommand.Move move : reassign.moves()) {
            Node owner = cluster.nodes.get(before.ownerOf(move.shard()));
            if (move.cause() == RunCommand.Cause.LOST_NODE
                    && !owner.isDead()
                    && !cluster.suspected.contains(owner.number)) {
                breach.accept("shard " + move.shard() + " was rolled back, though its node was never suspected");
            }
        }
    }
}
