package idem.engine.plan;

import idem.engine.ports.BlobRef;
import idem.engine.skipping.Skips;
import idem.engine.skipping.Taping;
import idem.engine.wire.Deflation;
import idem.engine.wire.RecordCodec;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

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
 * @param isAudited whether each wired object is to have a tape among the results
 * @param taping null unless the run is to be a base for skipping
 * @param skips null unless it is a smaller plan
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
        boolean isAudited,
        @Nullable Taping taping,
        @Nullable Skips skips) {
    private static final RecordCodec<Plan> CODEC = RecordCodec.of(Plan.class);

    public static Plan decode(byte[] encoded) {
        return CODEC.decode(Deflation.inflate(encoded));
    }

    Plan audited() {
        return new Plan(
                checked,
                runnable,
                names,
                shardOf,
                childShards,
                firstPack,
                lastPack,
                patterns,
                input,
                true,
                taping,
                skips);
    }

    /** Returns the plan of a run that leaves a record of its objects. */
    Plan with(Taping nextTaping) {
        return with(shardOf, nextTaping, null);
    }

    /** Returns the plan of a run that skips some objects. It leaves no record. */
    public Plan smaller(Skips nextSkips, int[] nextShardOf) {
        return with(nextShardOf, null, nextSkips);
    }

    private Plan with(int[] nextShardOf, @Nullable Taping nextTaping, @Nullable Skips nextSkips) {
        return new Plan(
                checked,
                runnable,
                names,
                nextShardOf,
                childShards,
                firstPack,
                lastPack,
                patterns,
                input,
                isAudited,
                nextTaping,
                nextSkips);
    }

    public byte[] encode() {
        return Deflation.deflateInParts(CODEC.encode(this));
    }
}
