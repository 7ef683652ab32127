package idem.engine.host;

import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The checkpoints of shards that are about to move to this node. The host calls it under its own lock. */
final class Prefetches {
    /** Nobody says that a move has been called off. */
    private static final long KEPT_NS = 10_000_000_000L;

    private final BiFunction<Integer, Layer, CompletableFuture<byte[]>> source;
    private final LongSupplier nanoClock;
    private final Map<Integer, Prefetch> byShard = new TreeMap<>();

    private record Prefetch(Map<BlobRef, CompletableFuture<byte[]>> fetches, long sinceNs) {}

    /** Takes what fetches the content of a shard's layer. */
    Prefetches(BiFunction<Integer, Layer, CompletableFuture<byte[]>> source, LongSupplier nanoClock) {
        this.source = source;
        this.nanoClock = nanoClock;
    }

    /** Returns a future that completes once all is here. It fails if a commit has deleted a layer meanwhile. */
    CompletableFuture<?> begin(int shard, List<Layer> checkpoint) {
        Map<BlobRef, CompletableFuture<byte[]>> fetches = fetch(shard, checkpoint);
        byShard.put(shard, new Prefetch(fetches, nanoClock.getAsLong()));
        return CompletableFuture.allOf(fetches.values().toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the content of each layer's blob, fetching only what has not been, and keeps nothing for the shard. */
    List<CompletableFuture<byte[]>> take(int shard, List<Layer> checkpoint) {
        Map<BlobRef, CompletableFuture<byte[]>> fetches = fetch(shard, checkpoint);
        return checkpoint.stream().map(Layer::blob).map(fetches::get).toList();
    }

    boolean has(int shard) {
        return byShard.containsKey(shard);
    }

    void dropStale() {
        long nowNs = nanoClock.getAsLong();
        drop(prefetch -> nowNs - prefetch.sinceNs > KEPT_NS);
    }

    void dropAll() {
        drop(_ -> true);
    }

    private void drop(Predicate<Prefetch> which) {
        byShard.values().stream()
                .filter(which)
                .flatMap(prefetch -> prefetch.fetches.values().stream())
                .forEach(fetch -> fetch.cancel(false));
        byShard.values().removeIf(which);
    }

    private Map<BlobRef, CompletableFuture<byte[]>> fetch(int shard, List<Layer> checkpoint) {
        Prefetch earlier = byShard.remove(shard);
        Map<BlobRef, CompletableFuture<byte[]>> spare = earlier == null ? new LinkedHashMap<>() : earlier.fetches;
        Map<BlobRef, CompletableFuture<byte[]>> fetches = new LinkedHashMap<>();
        for (Layer layer : checkpoint) {
            fetches.computeIfAbsent(layer.blob(), blob -> {
                CompletableFuture<byte[]> begun = spare.remove(blob);
                return begun == null || begun.isCompletedExceptionally() ? source.apply(shard, layer) : begun;
            });
        }
        spare.values().forEach(unwanted -> unwanted.cancel(false));
        return fetches;
    }
}
