package idem.engine.host;

import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import idem.engine.protocol.StandbyState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** The checkpoints of the shards whose successor this node is. The host calls it under its own lock. */
final class Prefetches {
    /** Nobody says that a move has been called off, or that a shard has given its successor up. */
    private static final long KEPT_NS = 20_000_000_000L;

    private final BiFunction<Integer, Layer, CompletableFuture<byte[]>> source;
    private final LongSupplier nanoClock;
    private final long roomBytes;
    private final Map<Integer, Prefetch> byShard = new TreeMap<>();

    private record Prefetch(StandbyState offer, Map<BlobRef, CompletableFuture<byte[]>> fetches, long sinceNs) {
        boolean isComplete() {
            return fetches.values().stream().allMatch(fetch -> fetch.state() == CompletableFuture.State.SUCCESS);
        }
    }

    /**
     * @param source fetches the content of a shard's layer
     * @param roomBytes for shards that will come only if their nodes are lost
     */
    Prefetches(BiFunction<Integer, Layer, CompletableFuture<byte[]>> source, LongSupplier nanoClock, long roomBytes) {
        this.source = source;
        this.nanoClock = nanoClock;
        this.roomBytes = roomBytes;
    }

    /** Returns a future that completes once all is here. It fails if there is no room, or a layer can't be had. */
    CompletableFuture<?> begin(StandbyState offer) {
        int shard = offer.id().shard();
        if (!offer.moving() && bytesBesides(shard) + bytesOf(offer.layers()) > roomBytes) {
            forget(shard);
            return CompletableFuture.failedFuture(new IllegalStateException("there is no room to stand by"));
        }
        Map<BlobRef, CompletableFuture<byte[]>> fetches = fetch(shard, offer.layers(), offer.contents());
        byShard.put(shard, new Prefetch(offer, fetches, nanoClock.getAsLong()));
        return CompletableFuture.allOf(fetches.values().toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the latest offer of a shard, if all of it is here. */
    Optional<StandbyState> complete(int shard) {
        return Optional.ofNullable(byShard.get(shard))
                .filter(Prefetch::isComplete)
                .map(Prefetch::offer);
    }

    /** Returns the content of each layer's blob, fetching only what has not been, and keeps nothing for the shard. */
    List<CompletableFuture<byte[]>> take(int shard, List<Layer> layers) {
        Map<BlobRef, CompletableFuture<byte[]>> fetches = fetch(shard, layers, List.of());
        return layers.stream().map(Layer::blob).map(fetches::get).toList();
    }

    /** Says whether the shard's last image has come. No other offer may take its place. */
    boolean hasSealed(int shard) {
        Prefetch prefetch = byShard.get(shard);
        return prefetch != null && prefetch.offer.isSealed();
    }

    /** Lists the last images of which all is here. */
    List<StandbyState.Id> sealed() {
        return held(StandbyState::isSealed);
    }

    boolean has(int shard) {
        return byShard.containsKey(shard);
    }

    boolean isMovingHere(int shard) {
        Prefetch prefetch = byShard.get(shard);
        return prefetch != null && prefetch.offer.moving();
    }

    /** Lists what is here of the shards that are not about to come. */
    List<StandbyState.Id> standbys() {
        return held(offer -> !offer.moving());
    }

    private List<StandbyState.Id> held(Predicate<StandbyState> which) {
        return byShard.values().stream()
                .filter(prefetch -> which.test(prefetch.offer) && prefetch.isComplete())
                .map(prefetch -> prefetch.offer.id())
                .toList();
    }

    void forget(int shard) {
        if (byShard.containsKey(shard)) {
            drop(prefetch -> prefetch.offer.id().shard() == shard);
        }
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

    private long bytesBesides(int shard) {
        return byShard.values().stream()
                .map(Prefetch::offer)
                .filter(offer -> offer.id().shard() != shard)
                .mapToLong(offer -> bytesOf(offer.layers()))
                .sum();
    }

    static long bytesOf(List<Layer> layers) {
        return layers.stream()
                .mapToLong(layer -> Math.max(layer.lengthBytes(), layer.blob().size()))
                .sum();
    }

    /** Takes the {@code contents} of the last few layers, if they have come along. */
    private Map<BlobRef, CompletableFuture<byte[]>> fetch(int shard, List<Layer> layers, List<byte[]> contents) {
        Prefetch earlier = byShard.remove(shard);
        Map<BlobRef, CompletableFuture<byte[]>> spare = earlier == null ? new LinkedHashMap<>() : earlier.fetches;
        for (int i = 0; i < contents.size(); i++) {
            spare.put(
                    layers.reversed().get(i).blob(),
                    CompletableFuture.completedFuture(contents.reversed().get(i)));
        }
        Map<BlobRef, CompletableFuture<byte[]>> fetches = new LinkedHashMap<>();
        for (Layer layer : layers) {
            fetches.computeIfAbsent(layer.blob(), blob -> {
                CompletableFuture<byte[]> begun = spare.remove(blob);
                if (begun != null && !begun.isCompletedExceptionally()) {
                    return begun;
                }
                return layer.isInMemory()
                        ? CompletableFuture.failedFuture(new NoSuchElementException("an earlier offer was lost"))
                        : source.apply(shard, layer);
            });
        }
        spare.values().forEach(unwanted -> unwanted.cancel(false));
        return fetches;
    }
}
