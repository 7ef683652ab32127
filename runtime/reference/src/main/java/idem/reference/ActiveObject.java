package idem.reference;

import idem.api.Future;
import idem.api.Merged;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.spi.Activity;
import idem.api.spi.InputReader;
import idem.api.spi.Misuse;
import idem.api.spi.NamedFuture;
import idem.api.spi.Ready;
import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Route;
import idem.verifier.outcome.ThrowSite;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Trace;
import idem.verifier.outcome.Wait;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.Steps;
import idem.verifier.program.WiredActivity;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringFuture;
import idem.verifier.runtime.Exceptions;
import idem.verifier.runtime.Unavailable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One active object. It has a thread while it has something to serve, and keeps that thread when it waits in the middle
 * of a method. An idle object has none, which is what lets an idle child be collected.
 */
final class ActiveObject extends WiredActivity {
    private record Sleep(Thread thread, Supplier<String> awaited) {}

    final Mailbox mailbox;

    private final Run run;
    private final WiredReference address;
    private final Class<?> type;
    private final Map<Method, RequestType> requestTypes;
    private final Supplier<?> constructor;
    private final Chronicle chronicle;
    private final Jitter jitter;
    private final Semaphore wakeUps = new Semaphore(0);

    /** Encoding a collection can run the program's code, which may call any object but those that it is meant for. */
    private final List<ActiveObject> encodingFor = new ArrayList<>(0);

    /** The results that it has appended to, and has yet to publish. */
    private final NavigableSet<String> unpublished = new TreeSet<>();

    private @Nullable Object state;
    private @Nullable Object @Nullable [] statics;
    private @Nullable Sleep sleep;
    private @Nullable Failure failure;

    /** The lack of stack or heap that has stopped it. */
    private volatile @Nullable Throwable stoppedBy;

    private volatile @Nullable Promise<?> awaitedPromise;

    /** Whether it is a child that may be left with requests unserved, until the sender that it has named sends one. */
    private boolean troubled;

    private long futuresAsked;
    private long childrenSpawned;
    private int identitiesGiven;
    private Steps steps = Steps.NONE;
    private long logged;

    ActiveObject(
            Run run,
            WiredReference address,
            Class<?> type,
            Supplier<?> constructor,
            @Nullable Object @Nullable [] statics,
            List<Lane> lanes,
            Chronicle chronicle,
            Jitter jitter) {
        this.run = run;
        this.address = address;
        this.type = type;
        this.requestTypes = run.requestTypes.of(type);
        this.constructor = constructor;
        this.statics = statics;
        this.mailbox = new Mailbox(lanes, Merged.class.isAssignableFrom(type));
        this.chronicle = chronicle;
        this.jitter = jitter;
    }

    // Serving

    void start() {
        run.motion.start(this::serveWhatCanBeServed);
    }

    private void serveWhatCanBeServed() {
        Thread.currentThread().setName(name()); // For a debugger.
        try {
            Activity.enter(this);
            if (state == null) {
                state = callOrHalt("constructor", () -> Objects.requireNonNull(constructor.get(), ""));
            }
            for (Request request; (request = mailbox.next(this::chooseLane, this::start)) != null; ) {
                if (troubled) {
                    troubled = false;
                    run.troubledChildren.remove(this);
                }
                serve(request);
            }
            run.motion.pause();
        } catch (RuntimeException | Error e) {
            if (run.motion.goesOnDespite(name(), e)) {
                stoppedBy = e;
                mailbox.lanes().forEach(Lane::discard);
                run.motion.pause();
            }
        }
    }

    /** Returns null if the object names itself, and has just sent itself a request. */
    private @Nullable Lane chooseLane() {
        if (!(state instanceof Selective selective)) {
            // The check allows arrival order only with at most one sender.
            return mailbox.lanes().isEmpty()
                    ? laneFrom(null)
                    : mailbox.lanes().iterator().next();
        }
        Sender sender = callOrHalt("nextSender", () -> Optional.ofNullable(selective.nextSender()))
                .orElse(null);
        if (sender != null && sender.id() == address.id() && mailbox.hasFromSelf()) {
            return null;
        }
        Lane lane = laneFrom(sender);
        if (ObjectIds.isChild(address.id()) && (!mailbox.lanes().contains(lane) || mailbox.hasFromSelf())) {
            troubled = true;
            run.troubledChildren.add(this);
        }
        return lane;
    }

    /** An object that can't call this one, or no object, gets a lane that stays empty. */
    private Lane laneFrom(@Nullable Sender sender) {
        Lane lane = sender == null ? null : mailbox.laneFrom(sender.id());
        return lane != null ? lane : new Lane(ObjectIds.WIRING, sender == null ? null : run.nameOf(sender.id()), 0);
    }

    @Override
    public void serve(Sender sender) {
        if (mailbox.isMerged()) {
            throw Misuse.serveWhileMerged();
        }
        Request request = sender.id() == address.id() ? mailbox.pollFromSelf() : null;
        Lane lane = laneFrom(sender);
        while (request == null && (request = lane.poll(this::wake)) == null) {
            sleep(lane::describeWait);
        }
        serveOnTop(request);
    }

    /** {@link Exceptions#location} looks for this frame. */
    private void serveOnTop(Request request) {
        serve(request);
    }

    private void serve(Request request) {
        step();
        try {
            chronicle.began(request);
        } catch (RuntimeException fromTracer) {
            abort(fromTracer);
        }
        long number = chronicle.served();
        Method method = request.type().method();
        Promise<?> promise = request.promise();
        Words reply;
        try {
            Object returned = method.invoke(state, new Decoder(request.arguments()).arguments(request.type()));
            if (promise == null) {
                return;
            }
            if (returned == null) {
                throw Misuse.nullFuture();
            }
            reply = Encoder.value(returned);
        } catch (Throwable e) {
            Throwable thrown = e instanceof InvocationTargetException wrapper ? wrapper.getTargetException() : e;
            ThrowSite site =
                    ThrowSite.ofRequest(id(), name(), number, method.getName(), request.sender(), request.senderName());
            if (promise == null || Unavailable.is(thrown)) {
                throw halt(site, thrown);
            }
            RequestFailedException failed = Exceptions.summary(thrown);
            Trace trace = Trace.of(site, thrown, failed);
            run.threw(Thrown.byRequest(site, String.valueOf(failed.getMessage()), Exceptions.location(thrown)), trace);
            promise.route = Route.of(trace);
            reply = Encoder.failure(failed);
        }
        chronicle.replied(reply);
        promise.fill(reply);
    }

    // What the program can ask for

    @Override
    public long id() {
        return address.id();
    }

    @Override
    public @Nullable Object send(long receiverId, Method method, @Nullable Object[] arguments) {
        step();
        ActiveObject receiver = receiverId == address.id() ? this : run.object(receiverId);
        Lane lane = receiver == this ? null : Objects.requireNonNull(receiver.mailbox.laneFrom(address.id()));
        boolean isMarkOrClose = method.getDeclaringClass() == Merged.class;
        if (encodingFor.contains(receiver) && (lane != null || !isMarkOrClose)) {
            throw Misuse.notAValue();
        }
        if (isMarkOrClose) {
            if (lane != null && arguments.length == 0) {
                lane.close(receiver.name());
            } else if (lane != null) {
                lane.mark(keyIn(arguments), receiver.name());
            }
            return null;
        }

        RequestType requestType = receiver.requestType(method);
        Words words;
        encodingFor.add(receiver);
        try {
            words = Encoder.arguments(requestType, arguments);
        } finally {
            encodingFor.removeLast();
        }
        boolean keyed = receiver.mailbox.isMerged();
        Promise<?> promise = requestType.hasFuture()
                ? run.newPromise(address.id(), futuresAsked, receiver.name(), method.getName())
                : null;
        if (promise != null) {
            promise.debtor = receiver;
        }
        Request request = new Request(address.id(), name(), requestType, keyed ? keyIn(arguments) : 0, words, promise);
        if (lane == null) {
            mailbox.addFromSelf(request);
        } else if (lane.add(request, keyed, receiver.name(), this::wake)) {
            run.fullLanes.add(lane);
            sleep(() -> "room at " + receiver.name());
            run.fullLanes.remove(lane);
        }
        futuresAsked += promise == null ? 0 : 1;
        return promise;
    }

    private static long keyIn(@Nullable Object[] arguments) {
        return ((Number) Objects.requireNonNull(arguments[0])).longValue();
    }

    @Override
    public @Nullable Object await(WiringFuture<?> future) {
        return await(run.promiseOf(future), false);
    }

    /** Follows a future through every request that answered with another's. */
    @Nullable
    Object await(Promise<?> asked, boolean onlyReads) {
        Set<Promise<?>> followed = new HashSet<>();
        for (Promise<?> promise = asked.furthest(); ; ) {
            Words reply;
            while ((reply = promise.poll(this::wake)) == null) {
                awaitedPromise = promise;
                sleep(asked::describeWait);
                awaitedPromise = null;
            }
            // A perturbed run always copies, so that comparing with it would show any sharing that a program can see.
            Object answer = onlyReads && !jitter.isOn() ? promise.decodeShared(reply) : new Decoder(reply).value();
            if (!(answer instanceof NamedFuture<?>) && !followed.isEmpty()) {
                asked.leadsTo(promise);
                for (Promise<?> passed : followed) {
                    passed.leadsTo(promise);
                }
            }
            if (answer instanceof Ready<?> ready) {
                return ready.value();
            }
            if (answer instanceof RequestFailedException failed) {
                throw Route.attach(failed, promise.route);
            }
            promise = run.promiseOf((NamedFuture<?>) Objects.requireNonNull(answer))
                    .furthest();
            if (!followed.add(promise)) {
                sleep(asked::describeWait); // The futures stand for each other in a circle, so nobody will wake it.
            }
        }
    }

    @Override
    public void publish(String name, byte[] content) {
        Words result = Encoder.result(name, content);
        if (!run.write(name, content, true)) {
            throw Misuse.alreadyPublished(name);
        }
        unpublished.remove(name);
        chronicle.published(result);
    }

    @Override
    public void append(String name, byte[] piece) {
        Words words = Encoder.result(name, piece);
        if (!run.write(name, piece, false)) {
            throw Misuse.alreadyPublished(name);
        }
        unpublished.add(name);
        chronicle.appended(words);
    }

    @Override
    public boolean canWait() {
        return CallStack.isPlainRequest();
    }

    @Override
    public Object self() {
        return address.as(type);
    }

    @Override
    @SuppressWarnings("unchecked") // Idem.spawn ties the argument's type to the constructor's.
    public Object spawn(Class<?> childType, Function<?, ?> childConstructor, @Nullable Object argument) {
        step();
        Words words = Encoder.value(argument);
        return run.spawn(
                address, childrenSpawned++, childType, (Function<@Nullable Object, ?>) childConstructor, words);
    }

    @Override
    @SuppressWarnings("unchecked") // Idem.task ties the argument's type to the function's.
    public Future<?> task(Function<?, ?> function, @Nullable Object argument) {
        step();
        Words words = Task.argumentOf(argument);
        Promise<?> promise = run.newPromise(address.id(), futuresAsked++, "Idem", "task");
        new Task((Function<@Nullable Object, ?>) function, words, promise).start(run, name());
        return promise;
    }

    @Override
    public @Nullable Object copy(@Nullable Object value) {
        return new Decoder(Task.argumentOf(value)).value();
    }

    @Override
    public InputReader input() {
        return run.input();
    }

    @Override
    public void log(String label, String text, @Nullable Throwable thrown) {
        var author = LogMessage.Author.ofObject(id(), name());
        run.log.accept(LogMessage.of(author, ++logged, chronicle.served(), label, text, thrown));
    }

    @Override
    public void progress(long done, long total) {
        var now = new Steps(done, total);
        run.steps.accumulateAndGet(now.minus(steps), Steps::plus);
        steps = now;
    }

    @Override
    public int nextIdentity() {
        return ++identitiesGiven;
    }

    @Override
    public void restartIdentities() {
        identitiesGiven = 0;
    }

    @Override
    public @Nullable Object[] statics(int groups) {
        if (statics == null) {
            statics = new Object[groups];
        }
        return statics;
    }

    // Waiting and halting

    private void sleep(Supplier<String> awaited) {
        boolean isChild = ObjectIds.isChild(address.id());
        sleep = new Sleep(Thread.currentThread(), awaited);
        if (isChild) {
            run.troubledChildren.add(this);
        }
        run.motion.pause();
        run.motion.threads.block(wakeUps::acquireUninterruptibly);
        if (isChild) {
            run.troubledChildren.remove(this);
        }
        sleep = null;
    }

    private void wake() {
        run.motion.resume();
        wakeUps.release();
    }

    private void step() {
        jitter.step(run.motion.threads);
        while (run.motion.isAborted()) {
            run.motion.threads.block(LockSupport::park);
        }
    }

    private void abort(Throwable cause) {
        run.motion.abort(name(), cause);
        step();
    }

    private <T> T callOrHalt(String during, Supplier<T> programCode) {
        try {
            return programCode.get();
        } catch (Throwable thrown) {
            throw halt(ThrowSite.betweenRequests(id(), name(), chronicle.served(), during), thrown);
        }
    }

    /** Never returns, so that no handler or {@code finally} block of a method further out runs. */
    private IllegalStateException halt(ThrowSite site, Throwable thrown) {
        RequestFailedException summary = Exceptions.summary(thrown);
        failure = new Failure(
                id(), name(), site.during(), String.valueOf(summary.getMessage()), Exceptions.location(thrown));
        run.halted(Trace.of(site, thrown, summary));
        mailbox.lanes().forEach(Lane::discard);
        sleep(Wait::nobody);
        return new IllegalStateException(name() + " was woken after it halted");
    }

    // What the run asks

    String name() {
        return address.name();
    }

    RequestType requestType(Method method) {
        return Objects.requireNonNull(requestTypes.get(method));
    }

    /** Returns the object without whose request or reply it can't go on, if there is one. Any thread may ask. */
    @Nullable
    ActiveObject awaited() {
        Promise<?> promise = awaitedPromise;
        return promise != null
                ? promise.debtor
                : mailbox.lanes().stream()
                        .filter(Lane::isAwaited)
                        .findAny()
                        .map(lane -> run.find(lane.sender))
                        .orElse(null);
    }

    /** Says what has stopped it, or the task that it waits for, if anything has. Any thread may ask. */
    Stranded.@Nullable Setback setback() {
        Throwable own = stoppedBy;
        if (own != null) {
            return new Stranded.Setback(name(), own);
        }
        Promise<?> promise = awaitedPromise;
        return promise == null ? null : promise.setback();
    }

    History history() {
        return chronicle.history(name());
    }

    Optional<Failure> failure() {
        return Optional.ofNullable(failure);
    }

    /** At the end of the run, says what this object was waiting for, if it had work left. */
    Optional<Wait> unfinished() {
        if (failure != null) {
            return Optional.empty();
        }
        if (sleep == null) {
            return mailbox.describeWait()
                    .or(() -> unpublished.stream().findFirst().map(Wait::unpublished))
                    .map(awaited -> new Wait(address.id(), name(), awaited, ""));
        }
        Throwable frames = new Throwable();
        frames.setStackTrace(sleep.thread().getStackTrace());
        return Optional.of(new Wait(address.id(), name(), sleep.awaited().get(), Exceptions.location(frames)));
    }
}
