package idem.engine.futures;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The large values on one node, each kept once for as long as any shard there has it. The relay's lock guards it. */
final class LargeValues {
    private final Map<FutureName, Kept> kept = new HashMap<>();
    /** Nodes that a home has referred here, for values that are still on their way. */
    private final Map<FutureName, List<Integer>> referred = new HashMap<>();

    private long unaccountedBytes;

    private record Kept(ValueBatch valueBatch, BitSet shards) {}

    /**
     * Keeps a value batch for {@code shards}, and returns it with the copy of its value that the node has already, if any.
     *
     * @param atHome whether the value's home is on this node, and so accounts for the same array
     */
    ValueBatch keep(ValueBatch valueBatch, BitSet shards, boolean atHome) {
        FutureName name = valueBatch.names().getFirst();
        Kept earlier = kept.get(name);
        var holders = (BitSet) shards.clone();
        ValueBatch shared = valueBatch;
        if (earlier != null) {
            holders.or(earlier.shards);
            int[] value = earlier.valueBatch.largeValue();
            if (earlier.valueBatch.origin().equals(valueBatch.origin())
                    || Arrays.equals(value, valueBatch.largeValue())) {
                shared = new ValueBatch(
                        valueBatch.origin(),
                        valueBatch.taint(),
                        valueBatch.names(),
                        valueBatch.goodUntil(),
                        valueBatch.contents(),
                        value,
                        valueBatch.chain());
            }
        } else if (holders.isEmpty()) {
            return valueBatch;
        } else if (!atHome) {
            unaccountedBytes += Integer.BYTES * valueBatch.words();
        }
        kept.put(name, new Kept(shared.withoutChain(), holders));
        return shared;
    }

    @Nullable
    ValueBatch find(FutureName name) {
        Kept found = kept.get(name);
        return found == null ? null : found.valueBatch;
    }

    void release(FutureName name, int shard) {
        kept.computeIfPresent(name, (_, value) -> isUnusedWithout(value, shard) ? null : value);
    }

    /** Forgets a shard, and the referrals for values that the node no longer awaits. */
    void dismiss(int shard, Set<FutureName> awaited) {
        kept.values().removeIf(value -> isUnusedWithout(value, shard));
        referred.keySet().retainAll(awaited);
    }

    void refer(FutureName name, int node) {
        referred.computeIfAbsent(name, _ -> new ArrayList<>()).add(node);
    }

    List<Integer> takeReferred(FutureName name) {
        List<Integer> nodes = referred.remove(name);
        return nodes == null ? List.of() : nodes;
    }

    /** Returns the size of the values that have come since the last call. */
    long takeUnaccountedBytes() {
        long bytes = unaccountedBytes;
        unaccountedBytes = 0;
        return bytes;
    }

    private static boolean isUnusedWithout(Kept value, int shard) {
        value.shards.clear(shard);
        return value.shards.isEmpty();
    }
}
