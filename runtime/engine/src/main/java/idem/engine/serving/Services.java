package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.api.Future;
import idem.api.Publisher;
import idem.api.Sender;
import idem.api.spi.Activity;
import idem.api.spi.InputReader;
import idem.api.spi.Misuse;
import idem.engine.calls.Fold;
import idem.engine.calls.Protocol;
import idem.engine.calls.Stub;
import idem.engine.calls.WordList;
import idem.engine.calls.WordReader;
import idem.engine.channels.Channel;
import idem.engine.channels.Outbox;
import idem.engine.frames.ContinuationContext;
import idem.engine.futures.Cell;
import idem.engine.protocol.Ordinal;
import idem.engine.skipping.Tape;
import idem.engine.tasks.OwnTask;
import idem.engine.tasks.TaskQueue;
import idem.engine.trace.Traced;
import idem.verifier.logs.LogMessage;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.Steps;
import idem.verifier.program.WiredPublisher;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What program code can ask of the engine, on behalf of whichever of a shard's objects is running. */
public final class Services extends Activity {

    private final Population population;
    private final TaskQueue tasks;
    private final ResultSink results;
    private @Nullable ActiveObject running;
    private @Nullable WordList spareWords;

    /** Why the code that is running has just suspended. */
    Suspended.Reason reason = Suspended.Reason.PAUSE;

    long awaitedSender;

    /** Null unless the run is to be audited. */
    final @Nullable TapeWriter tapes;

    /** Set only while it is safe to take. */
    @Nullable
    Shortcut shortcut;

    /** Takes what objects publish. */
    public interface ResultSink {
        /** Stands for the publisher of the objects' tapes. */
        long TAPES = -4;

        void append(long object, String name, byte[] piece);

        /** Takes a result that has been published. */
        void add(String name, byte[] lastPiece, Ordinal ordinal);

        /** Says whether objects must wait for some of that to be stored. */
        boolean isCrowded();
    }

    /** Serves a request that is already queued on top of the one that asks for it, which saves suspending that. */
    interface Shortcut {
        /** Returns why the asker must be suspended after all, or null if it can go on. */
        Suspended.@Nullable Reason serve(ActiveObject object, long sender);
    }

    /** A publisher as the engine's objects hold it. To a program it looks the same as the wiring's. */
    record ShardPublisher(WiredPublisher wired, Services services) implements Publisher {
        @Override
        public void publish(String name, byte[] content) {
            wired.requirePublishable(name);
            services.publish(name, content.clone());
        }

        @Override
        public void append(String name, byte[] piece) {
            wired.requirePublishable(name);
            services.append(name, piece.clone());
        }

        @Override
        public int hashCode() {
            return wired.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof ShardPublisher that && wired.equals(that.wired);
        }

        @Override
        public String toString() {
            return wired.toString();
        }
    }

    public Services(Population population, TaskQueue tasks, ResultSink results) {
        this.population = population;
        this.tasks = tasks;
        this.results = results;
        tapes = population.program().isAudited() ? new TapeWriter(results) : null;
    }

    @Override
    public void serve(Sender sender) {
        if (reason == Suspended.Reason.SERVED) {
            reason = Suspended.Reason.PAUSE;
            return;
        }
        if (requireNonNull(running().protocol).merged()) {
            throw Misuse.serveWhileMerged();
        }
        Suspended.Reason stop = shortcut == null ? Suspended.Reason.SERVE : shortcut.serve(running(), sender.id());
        if (stop != null) {
            awaitedSender = sender.id();
            ContinuationContext.current().suspend();
            reason = stop;
        }
    }

    @Override
    public boolean canWait() {
        ContinuationContext context = ContinuationContext.current();
        context.doubt();
        return context.canSuspend();
    }

    @Override
    public Object self() {
        ActiveObject object = running();
        return reference(object, object.id, requireNonNull(object.protocol), object.name());
    }

    @Override
    public Object spawn(Class<?> type, Function<?, ?> constructor, @Nullable Object argument) {
        ActiveObject parent = running();
        WordList words = encode(argument);
        long k = parent.children++;
        Stub child = reference(
                parent,
                ObjectIds.child(parent.id, k),
                population.program().protocol(type),
                ObjectIds.childName(parent.id, parent.name(), k));
        ((Outbox) child.outlet()).spawn(constructor.getClass().getName(), words);
        return child;
    }

    @Override
    public Future<?> task(Function<?, ?> function, @Nullable Object argument) {
        ActiveObject caller = running();
        // Writing a collection can run the program's code, and so start another task.
        WordList words = spareWords == null ? new WordList() : spareWords;
        spareWords = null;
        write(argument, words);
        if (!words.futures().isEmpty()) {
            throw Misuse.futureForTask();
        }
        population.sends().surge().add(OwnTask.LEAST_BYTES + (long) Integer.BYTES * words.size());
        OwnTask future = tasks.start(caller.id, caller.futures++, function.getClass(), words.take());
        spareWords = words;
        pauseSoonIf(tasks.isCrowded());
        return future;
    }

    @Override
    public void progress(long done, long total) {
        population.steps.put(running().id, new Steps(done, total));
    }

    @Override
    public @Nullable Object copy(@Nullable Object value) {
        return population.program().values().copy(value);
    }

    @Override
    public InputReader input() {
        ObjectRecording recording = running().recording;
        return recording == null ? population.program().input() : recording.input;
    }

    @Override
    public void log(String label, String text, @Nullable Throwable thrown) {
        ActiveObject object = running();
        var author = LogMessage.Author.ofObject(object.id, object.name());
        population.program().log(author, ++object.logged, object.served, label, text, thrown);
    }

    @Override
    public int nextIdentity() {
        return ++running().identities;
    }

    @Override
    public void restartIdentities() {
        running().identities = 0;
    }

    @Override
    public @Nullable Object[] statics(int groups) {
        ActiveObject object = running();
        if (object.statics == null) {
            object.statics = new Object[groups];
        }
        return object.statics;
    }

    @Override
    public boolean hasStatics() {
        return running().statics != null;
    }

    @Override
    protected void sawId() {
        if (running != null && running.profiler != null) {
            running.profiler.sawId();
        }
    }

    /** Publishes or appends what a tape has. */
    void repeat(int event, WordReader nameAndBytes) {
        String name = (String) requireNonNull(population.program().values().read(nameAndBytes));
        byte[] bytes = (byte[]) requireNonNull(population.program().values().read(nameAndBytes));
        if (event == Tape.PUBLICATION) {
            publish(name, bytes);
        } else {
            append(name, bytes);
        }
    }

    /** Suspends the running object until {@code future} has a value. */
    public void await(Cell future) {
        ContinuationContext.current().suspend();
        running().awaitedFuture = future;
    }

    /** Suspends the running object until one of its tasks has finished. */
    public void await(OwnTask task) {
        ContinuationContext.current().suspend();
        running().awaitedTask = task;
        population.sends().surge().end();
    }

    /** Names the object that ran last, if any has. */
    public String lastRunning() {
        return running == null ? "" : running.name();
    }

    /** Returns the object that is running, or that ran last. */
    public @Nullable Traced traced() {
        return running;
    }

    void enter(ActiveObject object) {
        running = object;
    }

    @Nullable
    ActiveObject latest() {
        return running;
    }

    ActiveObject running() {
        return requireNonNull(running);
    }

    Stub reference(ActiveObject holder, long receiver, Protocol protocol, String name) {
        Channel channel = Channel.requests(holder.id, receiver);
        if (receiver == holder.id) {
            holder.fromSelf = population.channelTable().inbox(channel);
        }
        return population.sends().outbox(channel).reference(protocol, name);
    }

    WordList encode(@Nullable Object value) {
        var words = new WordList();
        write(value, words);
        return words;
    }

    private void write(@Nullable Object value, WordList words) {
        ContinuationContext context = ContinuationContext.current();
        context.pin();
        try {
            population.program().values().write(value, words);
        } finally {
            context.unpin();
        }
    }

    /** Finds the ordinals of the shard's latest results, which are given in the order published. */
    public Map<String, Ordinal> ordinalsOf(List<String> latest) {
        Map<String, Integer> places = new HashMap<>();
        latest.forEach(name -> places.put(name, places.size()));
        Map<String, Ordinal> ordinals = new HashMap<>();
        for (ActiveObject object : population.objects()) {
            if (object.published != null) {
                List<String> own = object.published.stream()
                        .filter(places::containsKey)
                        .sorted(Comparator.comparingInt(name -> -requireNonNull(places.get(name))))
                        .toList();
                for (int later = 0; later < own.size(); later++) {
                    ordinals.put(own.get(later), ordinal(object, later));
                }
            }
        }
        return ordinals;
    }

    private Ordinal ordinal(ActiveObject publisher, int later) {
        return new Ordinal(
                publisher.id,
                requireNonNull(publisher.published).size() - 1 - later,
                population.program().rules().patternsOf(publisher.id));
    }

    private void publish(String name, byte[] content) {
        ActiveObject object = running();
        population.program().rules().requireOwn(object.id, name);
        if (!object.publishes(name)) {
            throw Misuse.alreadyPublished(name);
        }
        addToHistory(Tape.PUBLICATION, name, content);
        results.add(name, content, ordinal(object, 0));
        pauseSoonIf(results.isCrowded() || population.sends().surge().isLarge());
    }

    private void append(String name, byte[] piece) {
        ActiveObject object = running();
        population.program().rules().requireOwn(object.id, name);
        if (object.published != null && object.published.contains(name)) {
            throw Misuse.alreadyPublished(name);
        }
        addToHistory(Tape.APPENDING, name, piece);
        results.append(object.id, name, piece);
        pauseSoonIf(results.isCrowded() || population.sends().surge().isLarge());
    }

    private void addToHistory(int event, String name, byte[] bytes) {
        ActiveObject object = running();
        population.sends().surge().add(bytes.length);
        WordList words = encode(name);
        population.program().values().write(bytes, words);
        object.history = Fold.words(Fold.of(object.history, event), words.array(), 0, words.size());
        if (object.profiler != null) {
            object.profiler.result(event, words);
        }
    }

    private void pauseSoonIf(boolean isCrowded) {
        if (isCrowded) {
            running().interrupted = true;
            ContinuationContext.current().pollSoon();
        }
    }
}
