package idem.engine.replay;

import static java.util.Objects.requireNonNull;

import idem.api.Future;
import idem.api.Merged;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.spi.Activity;
import idem.api.spi.InputReader;
import idem.api.spi.Misuse;
import idem.engine.calls.Fold;
import idem.engine.calls.Protocol;
import idem.engine.calls.Requests;
import idem.engine.calls.SentDigest;
import idem.engine.calls.WordList;
import idem.engine.calls.WordReader;
import idem.engine.calls.Words;
import idem.engine.channels.Entry;
import idem.engine.frames.Continuation;
import idem.engine.frames.ContinuationContext;
import idem.engine.plan.External;
import idem.engine.plan.LoadedProgram;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.WiredActivity;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringFuture;
import idem.verifier.runtime.Exceptions;
import idem.verifier.runtime.MachineFailures;
import idem.verifier.runtime.Unavailable;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a stretch of one object, with no queues, channels or scheduling. It serves the recorded requests by plain calls, keeps
 * the history as {@code docs/receipt.md} says, and only hashes what the object sends.
 *
 * <p>A stretch may have ended at any poll, and a replay can't stop at the same one. It then stops once it has the same history
 * and has sent as much.
 */
final class ObjectReplay extends WiredActivity implements Externals {
    private static final long REPLIED = -2;
    private static final long PUBLISHED = -3;
    private static final long APPENDED = -5;
    private static final int FIRST_FRAMES = 2;

    private final Stretch.OfObject stretch;
    private final LoadedProgram program;
    private final Protocol protocol;
    private final ContinuationContext context = ContinuationContext.current();
    private final ReplayedFutures futures;
    private final InputReader input;
    private final SentDigest sent = new SentDigest();
    private final Map<Long, ReplayedChannel> channels = new HashMap<>();
    private final Set<String> published;
    private @Nullable Object state;
    private @Nullable Object @Nullable [] statics;
    private int tapeAt;
    private long served;
    private long history;
    private long futuresMade;
    private long children;
    private int identities;

    /** Whether the next call of {@link #serve} only resumes one that has had its request. */
    private boolean hasServed;

    ObjectReplay(Stretch.OfObject stretch, LoadedProgram program) {
        this.stretch = stretch;
        this.program = program;
        Stretch.Start start = stretch.start();
        protocol = program.protocol(program.classNamed(start.type()));
        futures = new ReplayedFutures(program.values(), stretch.futures());
        input = InputTape.playing(stretch.reads());
        published = new HashSet<>(start.published());
        served = start.served();
        history = start.history();
        futuresMade = start.futures();
        children = start.children();
        identities = start.identities();
    }

    /** It may throw a {@link ReplayEnd} instead of returning. */
    Finding run() {
        Activity.enter(this);
        var image = new ImageReader(program.statics(), List.of(stretch.start().heap()));
        Object[] heap = (Object[]) requireNonNull(image.readGraph(this));
        state = heap[0];
        statics = (Object[]) heap[1];
        endIfLevel();
        List<Stretch.Unfinished> unfinished = stretch.start().unfinished();
        for (int depth = unfinished.size() - 1; depth >= 0; depth--) {
            var frames = (Continuation) heap[FIRST_FRAMES + depth];
            hasServed = unfinished.get(depth).hasServed();
            complete(unfinished.get(depth).hasFuture(), () -> context.resume(frames, program.resumePoints()));
        }
        while (tapeAt < stretch.requests().length) {
            if (stretch.requests()[tapeAt] == RequestTape.ASKED) {
                tapeAt++;
                complete(false, ((Selective) requireNonNull(state))::nextSender);
            } else {
                serveNext();
            }
        }
        return compare();
    }

    private void serveNext() {
        WordReader in = futures.readerOf(stretch.requests(), tapeAt);
        int method = in.getInt();
        long sender = in.getLong();
        int length = in.getInt();
        tapeAt = in.take(0) + length;
        served++;
        addToHistory((sender << 16) + method, stretch.requests(), tapeAt - length, tapeAt);
        complete(protocol.returnsFuture(method), () -> protocol.dispatch(requireNonNull(state), method, in));
    }

    private void complete(boolean hasFuture, Supplier<@Nullable Object> call) {
        var reply = new WordList();
        int wordsInHistory;
        try {
            Object result = call.get();
            if (!hasFuture) {
                return;
            } else if (result == null) {
                throw Misuse.nullFuture();
            }
            program.values().write(result, reply);
            wordsInHistory = reply.size();
        } catch (Throwable thrown) {
            MachineFailures.rethrowAnyIn(thrown);
            RequestFailedException failure = Exceptions.summary(thrown);
            if (!hasFuture || Unavailable.is(thrown)) {
                throw new ReplayEnd(Finding.different("only the replay halted, with " + failure.getMessage()));
            }
            reply = new WordList();
            wordsInHistory = program.values().writeFailure(failure, new String[0], reply);
        }
        addToHistory(REPLIED, reply.array(), 0, wordsInHistory);
    }

    private void addToHistory(long event, int[] words, int from, int to) {
        history = Fold.words(Fold.of(history, event), words, from, to);
        endIfLevel();
    }

    private void endIfLevel() {
        Stretch.End end = stretch.end();
        if (sent.count() > end.sent() || (end.state() == 0 && sent.count() == end.sent() && history == end.history())) {
            throw new ReplayEnd(compare());
        }
    }

    private Finding compare() {
        Stretch.End end = stretch.end();
        if (sent.count() != end.sent() || sent.hash() != end.sentHash()) {
            return Finding.different("it sent other requests");
        }
        if (served != end.served() || history != end.history()) {
            return Finding.different("it replied, published or served otherwise");
        }
        if (end.state() == 0) {
            return Finding.SAME;
        }
        OptionalLong digest = StateDigest.of(program.statics(), new @Nullable Object[] {state, statics});
        if (digest.isEmpty()) {
            return Finding.unknown("its state grew too large");
        }
        return digest.getAsLong() == end.state() ? Finding.SAME : Finding.different("it came to another state");
    }

    // What the program can ask for

    @Override
    public long id() {
        return stretch.object();
    }

    @Override
    public void serve(Sender sender) {
        if (hasServed) {
            hasServed = false;
            return;
        } else if (protocol.merged()) {
            throw Misuse.serveWhileMerged();
        }
        // A null throws into the program, which then has not waited.
        long awaited = sender.id();
        if (tapeAt == stretch.requests().length) {
            throw new ReplayEnd(compare());
        } else if (isNextFrom(awaited)) {
            context.interpose(this::serveNext);
        } else {
            throw new ReplayEnd(Finding.different("only the replay served a request of object " + awaited));
        }
    }

    private boolean isNextFrom(long sender) {
        int[] tape = stretch.requests();
        return tape[tapeAt] != RequestTape.ASKED && Words.getLong(tape, tapeAt + 1) == sender;
    }

    @Override
    public @Nullable Object send(long receiver, Method method, @Nullable Object[] arguments) {
        ReplayedChannel channel = requireNonNull(channels.get(receiver));
        boolean isKeyed = channel.protocol.merged() && receiver != id();
        boolean isRequest = method.getDeclaringClass() != Merged.class;
        if (channel.isBusy && (isKeyed || isRequest)) {
            throw Misuse.notAValue();
        }
        var words = new WordList();
        if (isRequest) {
            channel.isBusy = true;
            try {
                Requests.encode(method, arguments, program.values(), words);
            } finally {
                channel.isBusy = false;
            }
        }
        if (isKeyed) {
            channel.admit(method, arguments);
        }
        if (!isRequest) {
            return null;
        }
        int number = Requests.numberOf(channel.protocol.type(), method);
        boolean hasFuture = channel.protocol.returnsFuture(number);
        if (hasFuture) {
            words.putLong(futuresMade);
        }
        addSent(receiver, number, words);
        return hasFuture ? futures.named(id(), futuresMade++) : null;
    }

    @Override
    public Object spawn(Class<?> type, Function<?, ?> constructor, @Nullable Object argument) {
        WordList encoded = encode(argument);
        long child = ObjectIds.child(id(), children);
        String name = ObjectIds.childName(id(), stretch.start().name(), children++);
        var words = new WordList();
        Stream.of(type.getName(), constructor.getClass().getName(), name).forEach(words::putString);
        IntStream.of(encoded.take()).forEach(words::putInt);
        addSent(child, Entry.SPAWN, words);
        return reference(child, type, name, Long.MIN_VALUE, false);
    }

    private void addSent(long receiver, int code, WordList words) {
        sent.add(receiver, code, words.array(), 0, words.size());
        endIfLevel();
    }

    @Override
    public Future<?> task(Function<?, ?> function, @Nullable Object argument) {
        WordList words = encode(argument);
        if (!words.futures().isEmpty()) {
            throw Misuse.futureForTask();
        }
        return futures.ofTask(
                id(),
                futuresMade++,
                () -> TaskReplay.run(function.getClass(), words.take(), List.of(), program.values()));
    }

    @Override
    public void publish(String name, byte[] content) {
        addResult(PUBLISHED, name, content);
        published.add(name);
    }

    @Override
    public void append(String name, byte[] piece) {
        addResult(APPENDED, name, piece);
    }

    private void addResult(long event, String name, byte[] bytes) {
        if (published.contains(name)) {
            throw Misuse.alreadyPublished(name);
        }
        WordList words = encode(name);
        program.values().write(bytes, words);
        addToHistory(event, words.array(), 0, words.size());
    }

    private WordList encode(@Nullable Object value) {
        var words = new WordList();
        program.values().write(value, words);
        return words;
    }

    @Override
    public @Nullable Object await(WiringFuture<?> future) {
        return futures.named(future.caller(), future.number()).get();
    }

    @Override
    public boolean canWait() {
        context.doubt();
        return context.canSuspend();
    }

    @Override
    public Object self() {
        return reference(id(), protocol.type(), stretch.start().name(), Long.MIN_VALUE, false);
    }

    @Override
    public @Nullable Object copy(@Nullable Object value) {
        return program.values().copy(value);
    }

    @Override
    public InputReader input() {
        return input;
    }

    @Override
    public int nextIdentity() {
        return ++identities;
    }

    @Override
    public void restartIdentities() {
        identities = 0;
    }

    @Override
    public @Nullable Object[] statics(int groups) {
        if (statics == null) {
            statics = new Object[groups];
        }
        return statics;
    }

    // What its image names

    @Override
    public boolean isExternal(Class<?> type) {
        return false;
    }

    @Override
    public void write(Object external, ImageWriter out) {
        throw new UnsupportedOperationException("a replay is never saved");
    }

    @Override
    public Object read(ImageReader in) {
        return switch (External.read(in)) {
            case External.Reference(long receiver, String type, String name) ->
                reference(receiver, program.classNamed(type), name, in.readLong(), in.readBoolean());
            case External.Future(long caller, long number) -> futures.named(caller, number);
            case External.Publisher publisher -> new WiredPublisher(publisher.patterns());
            case External.Shared _ -> throw new IllegalStateException("a stretch has its own copies of shared values");
        };
    }

    private Object reference(long receiver, Class<?> type, String name, long lastKey, boolean isClosed) {
        channels.putIfAbsent(receiver, new ReplayedChannel(program.protocol(type), name, lastKey, isClosed));
        return new WiredReference(receiver, name, id()).as(type);
    }
}
