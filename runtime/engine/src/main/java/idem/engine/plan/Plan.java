package idem.engine.plan;

import idem.engine.ports.BlobRef;
import idem.engine.wire.Deflation;
import idem.engine.wire.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * What every node needs to know about a run's program.
 *
 * @param checked the classes as the check left them, which fix the numbering of static objects
 * @param runnable the same classes made suspendable, and the stubs
 * @param shardOf by id
 * @param childShards children are spread over the shards below this
 * @param firstPack by shard: the first of the packs that hold its initial state
 * @param lastPack by shard: the last of them
 * @param patterns of the results that each object may publish, by id
 * @param input the chunks of each file that objects may read, by its name
 * @param isAudited whether each wired object is to have a tape
 */
public record Plan(
        Map<String, byte[]> checked,
        Map<String, byte[]> runnable,
        Names names,
        int[] shardOf,
        int childShards,
        int[] firstPack,
        int[] lastPack,
        SortedMap<Integer, List<String>> patterns,
        SortedMap<String, List<BlobRef>> input,
        boolean isAudited) {
    private static final RecordCodec<Plan> CODEC = RecordCodec.of(Plan.class);

    public static Plan decode(byte[] encoded) {
        return CODEC.decode(Deflation.inflate(encoded));
    }

    Plan audited() {
        return new Plan(checked, runnable, names, shardOf, childShards, firstPack, lastPack, patterns, input, true);
    }

    byte[] encode() {
        return Deflation.deflateInParts(CODEC.encode(this));
    }
}
