package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.api.spi.NamedFuture;
import idem.engine.calls.Stub;
import idem.engine.channels.ChannelTap;
import idem.engine.channels.EntryReader;
import idem.engine.channels.Inbox;
import idem.engine.channels.Outbox;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.futures.KnownReply;
import idem.engine.plan.External;
import idem.engine.replay.InputTape;
import idem.engine.replay.RequestTape;
import idem.engine.replay.Sample;
import idem.engine.replay.StateDigest;
import idem.engine.replay.Stretch;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.GraphSize;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.tasks.OwnTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records a stretch of one object: most often a turn, or its first few milliseconds. The object runs as it always does, and what
 * went in and out is read afterwards. A recording that may have missed anything is dropped, since a replay of it would differ.
 */
final class ObjectRecording implements Externals {
    private static final int MOST_PUBLISHED = 4096;
    private static final int ENOUGH_SENT = 4096;

    /** About what it takes to copy or hash one request. That happens within turns, too often to be timed. */
    private static final int NS_PER_REQUEST = 20;

    final InputTape input;

    private final ActiveObject object;
    private final Class<?> type;
    private final Population population;
    private final Sample sample;
    private final Runnable whenOver;
    private final RequestTape tape = new RequestTape();
    private final ChannelTap tap = new ChannelTap();

    /** All that the object can have read, but for those that it has made since. Hashing a future itself would count as the object's look at an id. */
    private final Map<FutureName, NamedFuture<?>> futures = new LinkedHashMap<>();

    private Stretch.@Nullable Start start;
    private long requests;
    private boolean isInTurn;
    private boolean hasPaused;
    private long turnStartNs;
    private long workNs;
    private long overheadNs;

    ObjectRecording(ActiveObject object, Population population, Sample sample, Runnable whenOver) {
        this.object = object;
        this.population = population;
        this.sample = sample;
        this.whenOver = whenOver;
        type = object.type();
        input = new InputTape(population.program().input());
    }

    /** Copies the object, unless it is too large. */
    void begin() {
        long beganNs = sample.nowNs();
        List<Suspended> stack = ObjectHeap.stack(object);
        @Nullable Object[] root = ObjectHeap.root(object, stack);
        Set<String> published = object.published == null ? Set.of() : object.published;
        if (published.size() <= MOST_PUBLISHED
                && GraphSize.isAtMost(
                        (long) Stretch.MOST_WORDS * Integer.BYTES,
                        root,
                        population.program().statics(),
                        this)) {
            var out = new ImageWriter(population.program().statics());
            out.writeGraph(root, this);
            List<Stretch.Unfinished> unfinished = stack.stream()
                    .map(request ->
                            new Stretch.Unfinished(request.future() >= 0, request.reason() == Suspended.Reason.SERVED))
                    .toList();
            start = new Stretch.Start(
                    object.name(),
                    requireNonNull(object.protocol).type().getName(),
                    out.finishAsOneBlob(),
                    unfinished,
                    List.copyOf(published),
                    object.served,
                    object.history,
                    object.futures,
                    object.children,
                    object.identities);
        }
        overheadNs = sample.nowNs() - beganNs;
        if (start == null) {
            end(null);
        }
    }

    void beginTurn() {
        isInTurn = true;
        population.sends().tap(tap);
        turnStartNs = sample.nowNs();
    }

    /** Takes a request that is about to be served, with the number of its {@code future}, or -1. */
    void request(Inbox inbox, EntryReader entry, long future) {
        requests++;
        tape.request(inbox.sender(), entry.code(), entry.array(), entry.cursor(), entry.end() - (future < 0 ? 0 : 2));
        ChannelTap.futuresAhead(inbox).forEach(this::note);
    }

    /** Takes a request of a run, which has just been served, and perhaps the future that the run carries. */
    void request(long sender, int method, int[] arguments, @Nullable NamedFuture<?> carried) {
        requests++;
        tape.request(sender, method, arguments, 0, arguments.length);
        if (carried != null) {
            var _ = note(carried);
        }
    }

    void askedForSender() {
        tape.askedForSender();
    }

    void betweenSteps() {
        if (object.spool != null
                || (object.suspended == null
                        && (hasPaused || Sample.isEnough(workNs + sample.nowNs() - turnStartNs, tape.size())))) {
            // The tap sees requests as they leave a turn.
            population.sends().endTurn();
            population.sends().beginTurn(object, object.id);
            endTurn();
        }
    }

    void endTurn() {
        if (!isInTurn) {
            return;
        }
        isInTurn = false;
        population.sends().tap(null);
        long endedNs = sample.nowNs();
        workNs += endedNs - turnStartNs;
        if (object.awaitedFuture != null) {
            var _ = note(object.awaitedFuture);
        }
        hasPaused = true;
        if (!isWhole()) {
            end(null);
        } else if (!isWorthFollowing()) {
            Stretch stretch = stretch();
            overheadNs += sample.nowNs() - endedNs;
            end(workNs <= 2 * sample.longestCallNs() ? stretch : null);
        }
    }

    private boolean isWhole() {
        return object.state != null
                && object.spool == null
                && tape.isWhole()
                && tap.isWhole()
                && input.isWhole()
                && requests == object.served - requireNonNull(start).served();
    }

    /** Says whether the object has stopped where a replay would not, so that their states can't be compared. */
    private boolean isPaused() {
        return object.suspended != null && object.suspended.reason() != Suspended.Reason.SERVE;
    }

    private boolean isWorthFollowing() {
        boolean goesOnSoon = object.heldBy == null && (object.awaitedFuture == null || sample.isOpen());
        return isPaused() && goesOnSoon && tap.sent.count() < ENOUGH_SENT && workNs <= sample.longestCallNs();
    }

    private Stretch stretch() {
        long state = isPaused()
                ? 0
                : StateDigest.of(population.program().statics(), ObjectHeap.root(object, List.of()))
                        .orElse(0);
        var end = new Stretch.End(object.served, object.history, tap.sent.count(), tap.sent.hash(), state);
        return new Stretch.OfObject(object.id, requireNonNull(start), tape.take(), values(), input.reads(), end);
    }

    private List<Stretch.Value> values() {
        List<Stretch.Value> values = new ArrayList<>();
        Queue<NamedFuture<?>> left = new ArrayDeque<>(futures.values());
        for (int room = Stretch.MOST_WORDS; !left.isEmpty(); ) {
            NamedFuture<?> future = left.remove();
            KnownReply reply = replyOf(future).orElse(null);
            if (reply != null && reply.words().length <= room) {
                room -= reply.words().length;
                values.add(new Stretch.Value(nameOf(future), reply.words()));
                reply.nested().stream().filter(this::note).forEach(left::add);
            }
        }
        return values;
    }

    /** Says whether it is new. */
    private boolean note(NamedFuture<?> future) {
        return futures.putIfAbsent(nameOf(future), future) == null;
    }

    private static FutureName nameOf(NamedFuture<?> future) {
        return new FutureName(future.caller(), future.number());
    }

    private static Optional<KnownReply> replyOf(NamedFuture<?> future) {
        return future instanceof OwnTask task
                ? Optional.ofNullable(task.reply()).map(words -> new KnownReply(words, List.of()))
                : KnownReply.of((Cell) future);
    }

    private void end(@Nullable Stretch stretch) {
        object.recording = null;
        sample.end(type, stretch, workNs, overheadNs + NS_PER_REQUEST * (requests + tap.sent.count()));
        whenOver.run();
    }

    @Override
    public boolean isExternal(Class<?> candidate) {
        return ObjectHeap.isExternal(candidate);
    }

    @Override
    public void write(Object external, ImageWriter out) {
        switch (external) {
            case Stub stub -> {
                var outbox = (Outbox) stub.outlet();
                new External.Reference(
                                outbox.receiver(), outbox.protocol().type().getName(), outbox.receiverName())
                        .write(out);
                out.writeLong(outbox.lastKey());
                out.writeBoolean(outbox.isClosed());
            }
            case NamedFuture<?> future -> {
                var _ = note(future);
                new External.Future(future.caller(), future.number()).write(out);
            }
            default ->
                new External.Publisher(
                                ((Services.ShardPublisher) external).wired().patterns())
                        .write(out);
        }
    }

    @Override
    public Object read(ImageReader in) {
        throw new UnsupportedOperationException("only a replay reads a stretch");
    }
}
