package idem.cluster.cache;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.CacheUse;
import idem.cluster.protocol.View;
import idem.cluster.store.FreeSpace;
import idem.cluster.time.Loop;
import idem.cluster.transport.Build;
import idem.engine.ports.CacheDisk;
import idem.engine.ports.Network;
import idem.engine.reuse.CacheSettings;
import idem.engine.reuse.Tally;
import idem.engine.reuse.TaskCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives each of a node's hosts its {@link TaskCache}, over one {@link CacheFolder}. It is thread-safe, and only closing it blocks. */
public final class NodeCache implements AutoCloseable {
    /** The counter that is 1 if this disk has lacked room for what the run's bases remembered. */
    public static final String BASES_CUT_SHORT = "bases_cut_short";

    private static final Duration REVIEW_GAP = Duration.ofSeconds(2);

    /** The disk's index has heard of a run by so long after the run has left the view. */
    private static final Duration INDEX_DELAY = Duration.ofMinutes(2);

    private static final int READERS = 4;
    private static final int MOST_TALLIES = 1_000;

    private record Counted(Tally tally, List<String> sources) {}

    private final CacheFolder folder;
    private final Supplier<Collection<NodeRecord>> nodes;
    private final Set<String> knownRuns;
    private final Loop loop;
    private final long heapBytes;

    /** Its one thread alone touches the folder and the next two fields. */
    private final ThreadPoolExecutor writer = poolOf(1);

    private final Map<String, Long> lastRunningNs = new HashMap<>();
    private long sweptNs;

    private final ThreadPoolExecutor readers = poolOf(READERS);
    private final AtomicLong unwrittenBytes = new AtomicLong();
    private final SequencedMap<Long, Counted> tallies = new LinkedHashMap<>();
    private volatile @Nullable View view;

    /** Takes a live view of the identities of the runs that this disk knows, without the deleted ones. */
    public NodeCache(
            Path root, Supplier<Collection<NodeRecord>> nodes, Set<String> knownRuns, Loop loop, long heapBytes) {
        folder = new CacheFolder(root, new FreeSpace(root.resolveSibling(".")));
        this.nodes = nodes;
        this.knownRuns = knownRuns;
        this.loop = loop;
        this.heapBytes = heapBytes;
        sweptNs = loop.nanoTime();
    }

    public void start() {
        loop.every(() -> REVIEW_GAP, () -> {
            if (writer.getQueue().isEmpty()) {
                writer.execute(this::review);
            }
        });
    }

    public void viewed(View latest) {
        view = latest;
    }

    /** Returns null unless the latest view has the run remember or reuse tasks. */
    public @Nullable TaskCache open(long run, int node, Network network) {
        View now = view;
        CacheUse use = now == null ? null : now.caches().get(run);
        String identity = now == null ? null : now.identities().get(run);
        if (use == null || identity == null) {
            return null;
        }
        writer.execute(() -> lastRunningNs.put(identity, loop.nanoTime()));
        return new TaskCache(
                node,
                network,
                this::liveNodes,
                new RunDisk(identity, use.sources()),
                CacheSettings.of(
                        Build.describe(), use.remembers(), !use.sources().isEmpty(), use.rechecks(), heapBytes),
                tallyOf(run, use.sources()),
                loop.random().nextLong());
    }

    /** Returns what this process has counted of one of its latest runs, also after its end. */
    public synchronized Map<String, Long> counters(long run) {
        Counted counted = tallies.get(run);
        if (counted == null) {
            return Map.of();
        }
        Map<String, Long> counters = new HashMap<>(counted.tally.counters());
        counters.put(BASES_CUT_SHORT, counted.sources.stream().anyMatch(folder::hasLackedRoomFor) ? 1L : 0L);
        return counters;
    }

    public void deleted(String identity) {
        writer.execute(() -> {
            lastRunningNs.remove(identity);
            folder.delete(identity);
        });
    }

    /** Lets the writes that have been asked for end, so that the data folder may be opened again or deleted. */
    @Override
    public void close() {
        readers.shutdown();
        writer.close();
    }

    private static ThreadPoolExecutor poolOf(int threads) {
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name("remembered-tasks").daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    private synchronized Tally tallyOf(long run, List<String> sources) {
        Tally tally = tallies.computeIfAbsent(run, _ -> new Counted(new Tally(), sources)).tally;
        if (tallies.size() > MOST_TALLIES) {
            tallies.pollFirstEntry();
        }
        return tally;
    }

    private List<Integer> liveNodes() {
        return nodes.get().stream()
                .filter(node ->
                        node.isLive() && node.computes() && node.who().build().equals(Build.id()))
                .map(NodeRecord::node)
                .toList();
    }

    private List<String> runsInUse() {
        View now = view;
        return now == null
                ? List.of()
                : Stream.concat(
                                now.identities().values().stream(),
                                now.caches().values().stream().flatMap(use -> use.sources().stream()))
                        .toList();
    }

    /** The news of a deletion is missed by a process that dies just then, and by a disk whose index never knew the run. */
    private void review() {
        View now = view;
        long nowNs = loop.nanoTime();
        if (now != null && nowNs - sweptNs > INDEX_DELAY.toNanos()) {
            sweptNs = nowNs;
            lastRunningNs.values().removeIf(ns -> nowNs - ns > INDEX_DELAY.toNanos());
            now.identities().values().forEach(identity -> lastRunningNs.put(identity, nowNs));
            folder.retain(Stream.concat(knownRuns.stream(), lastRunningNs.keySet().stream()));
        }
        folder.shrink(runsInUse());
    }

    private final class RunDisk implements CacheDisk {
        private final String identity;
        private final List<String> sources;

        RunDisk(String identity, List<String> sources) {
            this.identity = identity;
            this.sources = sources;
        }

        @Override
        public void add(String name, byte[] content) {
            if (unwrittenBytes.get() < heapBytes / (name.endsWith(TAPES) ? 32 : 64)) {
                unwrittenBytes.addAndGet(content.length);
                writer.execute(() -> {
                    unwrittenBytes.addAndGet(-content.length);
                    folder.add(identity, name, content, runsInUse());
                });
            }
        }

        @Override
        public <T> CompletableFuture<T> read(Function<Bases, T> job) {
            return CompletableFuture.supplyAsync(
                    () -> {
                        try (var files = new OpenFiles(this::list)) {
                            return job.apply(files);
                        }
                    },
                    readers);
        }

        /** It waits its turn behind the last writes of a base that has only just ended. */
        private List<String> list() {
            return CompletableFuture.supplyAsync(
                            () -> sources.reversed().stream()
                                    .flatMap(source -> folder.filesOf(source).stream())
                                    .toList(),
                            writer)
                    .join();
        }
    }
}
