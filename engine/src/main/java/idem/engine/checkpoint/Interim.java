package idem.engine.checkpoint;

/**
 * A checkpoint that one shard took by itself, between two commits. It holds every batch that the shard's logs did, so it
 * needs no other shard's help, and can stand in for the committed one. It is of no use after the next commit.
 *
 * @param committed the latest epoch that had been committed
 * @param layer goes on top of the checkpoint that the shard had then
 */
public record Interim(int shard, int incarnation, int committed, NewLayers layer) {}
