package idem.engine.host;

import idem.engine.channels.Surges;
import idem.engine.checkpoint.Layer;
import idem.engine.plan.LoadedProgram;
import idem.engine.plan.Pack;
import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.StandbyState;
import idem.engine.serving.InitialState;
import idem.engine.shard.RunView;
import idem.engine.shard.Shard;
import idem.engine.shard.ShardEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Fetches the state that a node's new shards start from. The host calls it under its own lock. */
final class StateFetcher {
    /** Once nothing has been fetched for this long, the coordinator is told. It knows whether the holders are away. */
    private static final long QUIET_NS = 1_000_000_000L;

    /** This outlasts a cut or a pause of some seconds that the leader does not see. */
    private static final long PATIENCE_NS = 15_000_000_000L;

    private final CompletableFuture<ShardEnvironment> world;
    private final Blobs blobs;
    private final LongSupplier nanoClock;
    private final Prefetches prefetches;
    private final Map<Integer, Fetch> fetches = new HashMap<>();
    private final Map<BlobRef, CompletableFuture<byte[]>> packFetches = new HashMap<>();
    private List<BlobRef> packs = List.of();
    private long fetchedBytes;

    /** @param submitted completes with the program, and with the shard's initial state if it needs that */
    private record Fetch(
            int incarnation, long heardNs, CompletableFuture<?> submitted, List<CompletableFuture<byte[]>> layers) {
        boolean isLost() {
            return layers.stream().anyMatch(CompletableFuture::isCompletedExceptionally)
                    && lackOfMemory().isEmpty();
        }

        Optional<Throwable> lackOfMemory() {
            return layers.stream()
                    .filter(layer -> layer.state() == CompletableFuture.State.FAILED)
                    .map(CompletableFuture::exceptionNow)
                    .filter(MachineErrors::isLackOfMemory)
                    .findAny();
        }

        Fetch renewedAt(long nowNs) {
            return new Fetch(incarnation, nowNs, submitted, layers);
        }

        boolean isOver() {
            return submitted.isDone() && hasLayers();
        }

        boolean hasLayers() {
            return layers.stream().allMatch(layer -> layer.isDone() && !layer.isCompletedExceptionally());
        }
    }

    StateFetcher(CompletableFuture<ShardEnvironment> world, Blobs blobs, LongSupplier nanoClock, long standbyBytes) {
        this.world = world;
        this.blobs = blobs;
        this.nanoClock = nanoClock;
        prefetches = new Prefetches(this::fetch, nanoClock, standbyBytes);
    }

    void see(List<BlobRef> runPacks) {
        packs = runPacks;
    }

    /** Fetches a checkpoint that a shard will probably start from here. The future completes when that could be at once. */
    CompletableFuture<?> prefetch(StandbyState offer) {
        return CompletableFuture.allOf(world, prefetches.begin(offer));
    }

    Prefetches prefetches() {
        return prefetches;
    }

    /**
     * Starts a shard from a checkpoint, or as the wiring left it if that is empty. Says whether it found an interim
     * checkpoint here, and took that instead.
     */
    boolean launch(int index, Surges surges, ShardRunner runner, RunView runView, List<Layer> checkpoint) {
        Optional<StandbyState> interim = interimOf(index, checkpoint, runView);
        List<Layer> layers =
                interim.map(StandbyState::layers).orElse(checkpoint.isEmpty() ? List.of(Layer.initial(0)) : checkpoint);
        long replayNs = interim.map(StandbyState::replayNs).orElse(0L);
        List<CompletableFuture<byte[]>> contents = prefetches.take(index, layers);
        boolean fromPacks = layers.getFirst().isInitial();
        fetches.put(
                index,
                new Fetch(
                        runner.incarnation(),
                        nanoClock.getAsLong(),
                        fromPacks ? contents.getFirst() : world,
                        contents.subList(fromPacks ? 1 : 0, contents.size())));
        if (fromPacks) {
            var _ = world.thenRun(() -> failIfLost(contents.getFirst(), runner));
        }
        var _ = world.thenAcceptBoth(
                CompletableFuture.allOf(contents.toArray(CompletableFuture<?>[]::new)),
                (surroundings, _) -> runner.launch(() -> {
                    var shard = new Shard(index, runView, surroundings, surges, runner);
                    runner.prepare(shard);
                    if (checkpoint.isEmpty() && interim.isEmpty()) {
                        shard.start(contents.getFirst().join());
                    } else {
                        shard.restore(
                                checkpoint,
                                layers,
                                contents.stream().map(CompletableFuture::join).toList(),
                                replayNs);
                    }
                    return shard;
                }));
        return interim.isPresent();
    }

    /** Says whether {@link #launch} would start a shard from the image with which its last owner stopped. */
    boolean hasLastImage(Direction.Start start, RunView runView) {
        return interimOf(start.shard(), start.checkpoint(), runView)
                .filter(StandbyState::isSealed)
                .isPresent();
    }

    /** Estimates what {@link #launch} would fetch, for one of so many {@code shards}. */
    long bytesToFetch(List<Layer> checkpoint, int shards) {
        return checkpoint.isEmpty()
                ? packs.stream().mapToLong(BlobRef::size).sum() / shards
                : Prefetches.bytesOf(checkpoint);
    }

    void cancel(int index) {
        Fetch fetch = fetches.remove(index);
        if (fetch != null) {
            fetch.layers().forEach(layer -> layer.cancel(false));
        }
    }

    void tick() {
        prefetches.dropStale();
        fetches.values().removeIf(Fetch::isOver);
    }

    void cancelAll() {
        prefetches.dropAll();
        List.copyOf(fetches.keySet()).forEach(this::cancel);
        List<CompletableFuture<byte[]>> pending;
        synchronized (packFetches) {
            pending = List.copyOf(packFetches.values());
        }
        pending.forEach(pack -> pack.cancel(false));
    }

    /** Returns why a checkpoint could not be fetched, if that was for lack of room here. It is not lost for that. */
    Optional<Throwable> lackOfMemory() {
        return fetches.values().stream()
                .flatMap(fetch -> fetch.lackOfMemory().stream())
                .findAny();
    }

    /** Lists the shards whose checkpoints or initial states can't be had, for now or for good. */
    List<Report> losses() {
        long nowNs = nanoClock.getAsLong();
        fetches.values().removeIf(Fetch::isOver);
        long before = fetchedBytes;
        fetchedBytes = blobs.fetchedBytes();
        if (fetchedBytes > before) {
            fetches.replaceAll((_, fetch) -> fetch.renewedAt(nowNs));
        }
        List<Report> losses = new ArrayList<>();
        fetches.forEach((index, fetch) -> {
            long quietNs = nowNs - fetch.heardNs();
            if (fetch.isLost()) {
                losses.add(new Report.CheckpointLost(index, fetch.incarnation()));
            } else if (!fetch.hasLayers() && quietNs > QUIET_NS) {
                losses.add(new Report.CheckpointAway(index, fetch.incarnation(), quietNs > PATIENCE_NS));
            } else if (quietNs > PATIENCE_NS) {
                losses.add(new Report.InitialStateAway(index, fetch.incarnation()));
            }
        });
        return losses;
    }

    /** Words the loss of something that can't be recomputed. */
    static String lost(String what, Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (MachineErrors.isLackOfMemory(cause)) {
            return "a node ran out of memory while it loaded " + what
                    + "; give the nodes larger heaps, or make that smaller";
        }
        return cause instanceof BlobGoneException
                ? "every copy of " + what + " is lost (" + cause.getMessage() + "); submit the run again"
                : what + " could not be loaded: " + cause;
    }

    private Optional<StandbyState> interimOf(int index, List<Layer> checkpoint, RunView runView) {
        return prefetches
                .complete(index)
                .filter(offer -> offer.canReplace(checkpoint, runView.standing().committed()));
    }

    private static void failIfLost(CompletableFuture<byte[]> initialImage, ShardRunner runner) {
        var _ = initialImage.whenComplete((_, failure) -> {
            if (failure != null) {
                runner.fail(lost("the state that the wiring made from its input", failure), failure);
            }
        });
    }

    private CompletableFuture<byte[]> fetch(int index, Layer layer) {
        if (!layer.isInitial()) {
            return blobs.get(layer.blob());
        }
        List<BlobRef> all = packs;
        return world.thenCompose(surroundings -> {
            LoadedProgram program = surroundings.program();
            if (program.skips() == null) {
                return image(index, program, all);
            }
            return allOf(IntStream.of(program.imagesFor(index))
                            .mapToObj(home -> image(home, program, all))
                            .toList())
                    .thenApply(InitialState::gather);
        });
    }

    private CompletableFuture<byte[]> image(int index, LoadedProgram program, List<BlobRef> all) {
        return allOf(program.packsOf(index, all).stream().map(this::pack).toList())
                .thenApply(parts -> Pack.imageOf(index, parts));
    }

    private static CompletableFuture<List<byte[]>> allOf(List<CompletableFuture<byte[]>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
    }

    /** Shards that are in one pack share the fetch, but only while it lasts, so that the pack is not kept. */
    private CompletableFuture<byte[]> pack(BlobRef blob) {
        CompletableFuture<byte[]> fetch;
        synchronized (packFetches) {
            fetch = packFetches.computeIfAbsent(blob, blobs::get);
        }
        var _ = fetch.whenComplete((_, _) -> {
            synchronized (packFetches) {
                packFetches.remove(blob);
            }
        });
        return fetch;
    }
}
