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

    private record Kept(ValueBatch parcel, BitSet shards) {}

    /**
     * Keeps a parcel for {@code shards}, and returns it with the copy of its value that the node has already, if any.
     *
     * @param atHome whether the value's home is on this node, and so accounts for the same array
     */
    ValueBatch keep(ValueBatch parcel, BitSet shards, boolean atHome) {
        FutureName name = parcel.names().getFirst();
        Kept earlier = kept.get(name);
        var holders = (BitSet) shards.clone();
        ValueBatch shared = parcel;
        if (earlier != null) {
            holders.or(earlier.shards);
            int[] value = earlier.parcel.largeValue();
            if (earlier.parcel.origin().equals(parcel.origin()) || Arrays.equals(value, parcel.largeValue())) {
                shared = new ValueBatch(
                        parcel.origin(), parcel.names(), parcel.goodUntil(), parcel.contents(), value, parcel.chain());
            }
        } else if (holders.isEmpty()) {
            return parcel;
        } else if (!atHome) {
            unaccountedBytes += Integer.BYTES * parcel.words();
        }
        kept.put(name, new Kept(shared.withoutChain(), holders));
        return shared;
    }

    @Nullable
    ValueBatch find(FutureName name) {
        Kept found = kept.get(name);
        return found == null ? null : found.parcel;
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
