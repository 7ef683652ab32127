package idem.engine.reuse;

import idem.engine.plan.LoadedProgram;
import idem.engine.ports.CacheDisk;
import idem.engine.ports.Network;
import idem.engine.skipping.Digests;
import idem.engine.skipping.TapeBudget;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One host's part in remembering and reusing tasks. It serves its own shards, and the other hosts' questions. It is thread-safe, and never blocks. */
public final class TaskCache {
    /** Each word of an argument or a reply must earn so small a part of {@link CacheSettings#leastTaskNs}, to pay for its hashing and storing. */
    private static final int WORDS_PER_LEAST_TASK = 400;

    /** As spot checks do, it leaves longer tasks alone. The run might have to wait for one. */
    private static final long MOST_RECHECKED_NS = 2_000_000_000;

    private final int node;
    private final Network network;
    private final CacheDisk disk;
    private final CacheSettings settings;
    private final Tally tally;
    private final CacheRoom room;
    private final TapeBudget tapeBudget;
    private final Digests digests;
    private final Recorder replies;
    private final Recorder tapes;
    private final Seeker seeker;
    private final AtomicLong hits;
    private final LargeArguments largeArguments;
    private final Map<Long, AtomicLong> missesByFunction = new ConcurrentHashMap<>();
    private final CompletableFuture<LoadedProgram> loaded = new CompletableFuture<>();
    private volatile boolean isOff;
    private @Nullable CompletableFuture<ReplyIndex> index;

    /** Takes a number that differs from one host to the next, which decides which hits are rechecked. */
    public TaskCache(
            int node,
            Network network,
            Supplier<List<Integer>> liveNodes,
            CacheDisk disk,
            CacheSettings settings,
            Tally tally,
            long chance) {
        this.node = node;
        this.network = network;
        this.disk = disk;
        this.settings = settings;
        this.tally = tally;
        replies = new Recorder(disk, CacheDisk.REPLIES);
        tapes = new Recorder(disk, CacheDisk.TAPES);
        room = new CacheRoom(settings.indexBytes());
        tapeBudget = new TapeBudget(() -> liveNodes.get().size());
        digests = new Digests(settings.indexBytes() / 8);
        seeker = new Seeker(liveNodes, this::send, chance);
        hits = new AtomicLong(chance);
        largeArguments = new LargeArguments(settings.indexBytes() / 2);
    }

    /** It answers nothing until it has heard which objects the run has. */
    public void loaded(LoadedProgram program) {
        loaded.complete(program);
    }

    public TaskKeys newKeys(LoadedProgram program) {
        return new TaskKeys(settings.build(), program, largeArguments);
    }

    /** Says where to file a task that an object of {@code program} has started. */
    public static Query queryOf(TaskKeys.Key key, Class<?> function, long caller, LoadedProgram program) {
        return new Query(
                Hashing.prefixOf(key.sha256),
                program.code().of(function).brief(),
                program.isWired(caller) ? program.nameOf(caller).hashCode() : Long.hashCode(caller));
    }

    public boolean remembers() {
        return settings.remembers();
    }

    public boolean isWorthRemembering(long costNs, int argumentWords, int replyWords) {
        long words = (long) WORDS_PER_LEAST_TASK + argumentWords + replyWords;
        return costNs >= settings.leastTaskNs() * words / WORDS_PER_LEAST_TASK && settings.remembers();
    }

    /** Stores the replies that a shard has gathered in one turn. */
    public void keep(List<StoredReply> gathered) {
        replies.add(gathered);
    }

    public void keepPieceOfTape(StoredReply piece) {
        tapes.add(List.of(piece));
    }

    /** Keeps it from the shards that start from now on. It still answers other nodes. */
    public void switchOff() {
        isOff = true;
    }

    public boolean isOff() {
        return isOff;
    }

    public CacheRoom room() {
        return room;
    }

    public TapeBudget tapeBudget() {
        return tapeBudget;
    }

    public Digests digests() {
        return digests;
    }

    public String build() {
        return settings.build();
    }

    public boolean reuses() {
        return settings.reuses() && !room.isWithdrawn();
    }

    /**
     * Says whether to ask for the tasks of a function. A few of any function's may have been slow by chance, so asking ends once the misses
     * have cost as much as all that could be found.
     */
    public boolean isWorthAsking(Class<?> function, LoadedProgram program) {
        if (!seeker.isReady()) {
            return true;
        } else if (!seeker.knowsOfAny()) {
            return false;
        }
        long code = program.code().of(function).brief();
        return seeker.costNsOf(code) > missesOf(code).get() * settings.leastTaskNs();
    }

    /** The future never fails, and completes on any thread, unless the host is closed. */
    public CompletableFuture<Lookup> find(List<Query> queries) {
        return seeker.find(queries);
    }

    /** Hears of a hit, and says whether to use it. If not, the task is to be computed, and compared with it. */
    public boolean accepts(SealedReply hit) {
        if (settings.recheckGap() > 0
                && hit.costNs() <= MOST_RECHECKED_NS
                && hits.incrementAndGet() % settings.recheckGap() == 0) {
            tally.rechecked.increment();
            return false;
        }
        tally.reused.increment();
        tally.sparedNs.add(hit.costNs());
        tapeBudget.worked(hit.costNs());
        return true;
    }

    public void missed(Query task) {
        missesOf(task.function()).incrementAndGet();
    }

    public void computed(long tasks, long remembered) {
        tally.computed.add(tasks);
        tally.remembered.add(remembered);
    }

    public void receive(int fromNode, CacheMessage message) {
        switch (message) {
            case CacheMessage.Survey _ -> {
                var _ = index().thenAccept(found -> send(fromNode, found.catalogue()));
            }
            case CacheMessage.Question question -> {
                var _ = index().thenCompose(found -> disk.read(bases -> found.answer(question, bases)))
                        .thenAccept(answer -> send(fromNode, answer));
            }
            case CacheMessage.Catalogue catalogue -> seeker.hear(fromNode, catalogue);
            case CacheMessage.Answer answer -> seeker.hear(answer);
        }
    }

    /** Call it every 20 ms. */
    public void tick() {
        replies.tick();
        tapes.tick();
        seeker.tick();
    }

    public void flush() {
        replies.flush();
        tapes.flush();
    }

    private AtomicLong missesOf(long function) {
        return missesByFunction.computeIfAbsent(function, _ -> new AtomicLong());
    }

    private synchronized CompletableFuture<ReplyIndex> index() {
        if (index == null) {
            index = loaded.thenCompose(
                    program -> disk.read(bases -> new ReplyIndex(bases, settings.indexBytes(), program.mayAskCache())));
        }
        return index;
    }

    private void send(int toNode, CacheMessage message) {
        if (toNode == node) {
            receive(node, message);
        } else {
            network.toHost(toNode, message.toPacket());
        }
    }
}
