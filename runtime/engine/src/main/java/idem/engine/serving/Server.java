package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.api.RequestFailedException;
import idem.api.spi.Activity;
import idem.api.spi.Misuse;
import idem.engine.calls.Fold;
import idem.engine.calls.Protocol;
import idem.engine.calls.WordList;
import idem.engine.calls.Words;
import idem.engine.channels.Channel;
import idem.engine.channels.ChannelTable;
import idem.engine.channels.EntryReader;
import idem.engine.channels.Inbox;
import idem.engine.channels.OpenRun;
import idem.engine.channels.SendTable;
import idem.engine.channels.Spool;
import idem.engine.frames.ContinuationContext;
import idem.engine.futures.Cell;
import idem.engine.skipping.HubGuard;
import idem.engine.skipping.Tape;
import idem.engine.tasks.OwnTask;
import idem.engine.tasks.TaskRunner;
import idem.verifier.heap.RawFields;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.Route;
import idem.verifier.outcome.ThrowSite;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Trace;
import idem.verifier.outcome.Traces;
import idem.verifier.runtime.Exceptions;
import idem.verifier.runtime.Unavailable;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a shard's objects their turns. In a turn an object serves all that it can, so that its state and its channels
 * stay in the cache, and what it sends leaves in a few long segments.
 *
 * <p>But programs pipeline their phases with futures, and whoever collects a phase needs it from every object. So a turn
 * also ends where the requests start to carry another future, and all objects finish one phase before they go on.
 */
public final class Server {

    private static final long BIRTH = -4;

    /** What is spent between two looks at the clock. The briefest request costs one, and a step that may be of any length far more. */
    private static final int FUEL_PER_LOOK = Cohort.MOST_REQUESTS_PER_LOOK;

    private static final int FUEL_PER_STEP = FUEL_PER_LOOK / Cohort.LEAST_REQUESTS_PER_LOOK;

    /** In one slice, since two classes may take turns at every request. */
    private static final int LOOKS_BETWEEN_CLASSES = 16;

    private final Population population;
    private final TurnQueue turns;
    private final RunAhead runAhead;
    private final ChannelTable channelTable;
    private final SendTable sends;
    private final Services services;
    private final TaskRunner tasks;
    private final BooleanSupplier sliceOver;
    private final RunServer runs;
    private final @Nullable RoundTrip roundTrip;
    private final BooleanSupplier yieldTest = this::shouldYield;
    private final Services.Shortcut shortcut = this::serveOnTop;

    /** A request that was suspended on top of another, until that one has been suspended too. */
    private @Nullable Suspended onTop;

    private ContinuationContext context = ContinuationContext.current();
    private long steps;
    private long firstStepOfSlice;
    private int looksLeft;
    private int fuel = FUEL_PER_LOOK;
    private boolean outOfTime;

    /**
     * Makes a server.
     *
     * @param sliceOver says when to give the thread back; it may throw an error to abandon the shard
     * @param roundTrips whether to replace an object with a snapshot of itself at every suspension, as a test
     */
    public Server(
            Population population, Services services, TaskRunner tasks, BooleanSupplier sliceOver, boolean roundTrips) {
        this.population = population;
        this.services = services;
        this.tasks = tasks;
        this.sliceOver = sliceOver;
        turns = population.turns();
        runAhead = population.runAhead();
        channelTable = population.channelTable();
        sends = population.sends();
        runs = new RunServer(new ActiveObject(ActiveObject.NOBODY, new Inbox[0], population), services.tapes);
        roundTrip = roundTrips ? new RoundTrip(population.program().statics()) : null;
    }

    /** Counts the times that a request was started or resumed. */
    public long steps() {
        return steps;
    }

    /** Runs objects until none can move or the slice is over. An error is the machine's failure, and ends the shard. */
    public void runSlice(int pollQuantum) {
        context = ContinuationContext.beginSlice(yieldTest, pollQuantum);
        outOfTime = false;
        looksLeft = LOOKS_BETWEEN_CLASSES;
        firstStepOfSlice = steps;
        turns.beginSlice();
        long startNs = population.tracer().lookedNs();
        try {
            Activity.enter(services);
            while (!outOfTime) {
                ActiveObject object = turns.beginTurn();
                if (object == null) {
                    break;
                }
                if (object.feeder != null) {
                    object.feeder.feed(object.served);
                }
                boolean wasHeld = object.heldBy != null;
                if (turns.isFeeding()) {
                    runAhead.beginFeeding();
                }
                services.enter(object);
                sends.beginTurn(object, object.id);
                long lookedNs = population.tracer().lookedNs();
                turn(object);
                passOn();
                population.tracer().reached(object, object.merge == null ? sends.markedKey() : object.merge.begunKey());
                if (object.profiler != null) {
                    object.profiler.spent(population.tracer().lookedNs() - lookedNs);
                }
                if (services.tapes != null) {
                    services.tapes.endTurn(object.id);
                }
                if (population.observer != null) {
                    population.observer.endTurn(object);
                }
                population.endTurn(object, wasHeld);
                if (object.feeder != null && object.feeder.isDue()) {
                    population.wake(object);
                    lookAtClock();
                }
                lookIfClassMayChange(object);
            }
            runAhead.worked(population.tracer().lookedNs() - startNs);
            population.deck.worked(population.tracer().lookedNs() - startNs);
        } finally {
            sends.surge().end();
            context.endSlice();
            Activity.enter(null);
        }
    }

    /** Passes on what the turn has written. */
    private void passOn() {
        if (!turns.isFeeding() && sends.writtenChannels() > 0) {
            runAhead.passedOn();
        }
        long queuedBytes = channelTable.queuedBytes();
        sends.endTurn();
        if (turns.isFeeding()) {
            runAhead.fed(channelTable.queuedBytes() - queuedBytes);
        }
    }

    /** The trace puts the time since the last look at the clock down to the latest object, which must be of the right class. */
    private void lookIfClassMayChange(ActiveObject object) {
        ActiveObject next = looksLeft > 0 ? turns.peek() : null;
        if (next != null && next.type() != object.type()) {
            looksLeft--;
            population.tracer().sample();
        }
    }

    private boolean shouldYield() {
        long lookedNs = population.tracer().lookedNs();
        outOfTime |= sliceOver.getAsBoolean();
        context.spacePolls(population.tracer().lookedNs() - lookedNs < Cohort.LOOK_INTERVAL_NS);
        return outOfTime || services.running().heldBy != null;
    }

    private void turn(ActiveObject object) {
        if (!population.futures().borrowed().areFilled(object.id, object)) {
            return;
        }
        if (population.observer != null) {
            population.observer.beginTurn(object);
        }
        if (object.player != null || object.examiner != null) {
            followTape(object);
            return;
        }
        if (object.protocol == null && object.failure == null) {
            bear(object);
            var _ = object.sealSpool();
        }
        long firstStep = steps;
        while ((object.state != null || object.spool != null) && (object.heldBy == null || mayGoOn(object))) {
            if (object.recording != null) {
                object.recording.betweenSteps();
            }
            if (channelTable.takePhaseEnd() && steps - firstStep > 1) {
                population.wake(object);
                return;
            }
            if (outOfTime) {
                turns.addInterrupted(object, firstStep > firstStepOfSlice);
                return;
            }
            HubGuard guard = object.guard();
            if (object.spool != null) {
                unspool(object, object.spool);
            } else if (guard != null && !guard.isReady()) {
                return;
            } else {
                boolean moved = object.suspended == null ? serveNext(object) : carryOn(object, object.suspended);
                if (!object.sealSpool() && !moved) {
                    return;
                }
            }
            countStep();
        }
    }

    private void followTape(ActiveObject object) {
        while (!outOfTime
                && (object.player != null
                        ? object.player.step(services)
                        : requireNonNull(object.examiner).step())) {
            countStep();
            if (object.interrupted) {
                object.interrupted = false;
                lookAtClock();
            }
        }
        if (outOfTime) {
            population.wake(object);
        }
    }

    /** What an object has sent must arrive even if it has halted since. */
    private void unspool(ActiveObject object, Spool spool) {
        object.heldBy = spool.fullOutbox();
        if (object.heldBy == null && !spool.sendPage()) {
            object.spool = null;
        }
        outOfTime |= sliceOver.getAsBoolean();
    }

    private void countStep() {
        steps++;
        fuel -= FUEL_PER_STEP;
        if (fuel <= 0) {
            lookAtClock();
        }
    }

    /** Counts all but the last of the requests that {@link #runs} has just served. */
    private void countRun(Cohort cohort) {
        steps += runs.served - 1;
        fuel -= (runs.served - 1) * FUEL_PER_LOOK / cohort.requestsPerLook(runs.method());
        if (fuel <= FUEL_PER_STEP) {
            long lookedNs = population.tracer().lookedNs();
            lookAtClock();
            fuel += FUEL_PER_STEP;
            cohort.observe(runs.method(), runs.served, population.tracer().lookedNs() - lookedNs);
        }
    }

    private void lookAtClock() {
        fuel = FUEL_PER_LOOK;
        outOfTime |= sliceOver.getAsBoolean();
    }

    private static boolean mayGoOn(ActiveObject object) {
        if (requireNonNull(object.heldBy).isFull()) {
            object.heldBy.whenCredited(object);
            return false;
        }
        object.heldBy = null;
        object.commitsHeld = 0;
        return true;
    }

    private boolean serveNext(ActiveObject object) {
        Inbox inbox;
        try {
            inbox = ServicePolicies.next(object, channelTable, sends);
        } catch (Throwable thrown) {
            halt(object, betweenRequests(object, "nextSender"), thrown);
            return false;
        }
        if (object.spool != null) {
            return true;
        }
        if (!isReady(inbox, object)) {
            // A child that leaves requests unserved must stay, to be reported.
            if (object.released && OutcomeReporter.waitOf(object, population.program()) == null) {
                population.retire(object);
            }
            // If nextSender has sent too much, the turn must go on, so that the object waits for credit too.
            return object.heldBy != null;
        }
        Cell future = requireNonNull(inbox).startsWithRun() ? inbox.futureOfRun() : null;
        if (future != null && inbox.enterPhase(future.number())) {
            // Even one request of the new phase could have each of many receivers begin it.
            return true;
        }
        if (future != null && turns.isFeeding() && isDeferred(object, future)) {
            return object.heldBy != null;
        }
        // An object that named this sender must be asked again after one request.
        boolean onlyOne = object.chosen != ActiveObject.NOT_CHOSEN;
        object.chosen = ActiveObject.NOT_CHOSEN;
        serve(object, inbox, onlyOne);
        return true;
    }

    private boolean isDeferred(ActiveObject object, Cell future) {
        turns.enterPhase(future);
        return future.isAwaited()
                && runAhead.defers(object, future, population.tracer().lookedNs());
    }

    private static boolean isReady(@Nullable Inbox inbox, ActiveObject waiter) {
        if (inbox != null && inbox.isEmpty()) {
            inbox.whenWritten(waiter.slot);
            if (waiter.feeder != null) {
                waiter.feeder.awaits(inbox.sender());
            }
            return false;
        }
        return inbox != null;
    }

    /** Serves the first request, or more if it is in a run. All but the last are counted as steps. */
    private void serve(ActiveObject object, Inbox inbox, boolean onlyOne) {
        if (!inbox.startsWithRun()) {
            serveEntry(object, inbox);
            return;
        }
        HubGuard guard = object.guard();
        if (guard != null) {
            guard.request(inbox.sender(), OpenRun.methodOf(inbox));
        }
        int most = onlyOne || guard != null ? 1 : object.cohort.requestsPerLook(OpenRun.methodOf(inbox));
        Throwable failure = runs.serve(object, inbox, most, context);
        if (failure != null || context.suspending()) {
            conclude(object, object.served, runs.method(), runs.lastSender, -1, null, failure);
        }
        if (runs.served > 1) {
            countRun(object.cohort);
        }
    }

    private void serveEntry(ActiveObject object, Inbox inbox) {
        Protocol protocol = requireNonNull(object.protocol);
        EntryReader entry = inbox.open();
        int method = entry.code();
        int argumentsEnd = entry.end();
        long future = -1;
        if (protocol.returnsFuture(method)) {
            argumentsEnd -= 2;
            future = Words.getLong(entry.array(), argumentsEnd);
        }
        HubGuard guard = object.guard();
        if (guard != null) {
            guard.request(inbox.sender(), method);
        }
        object.beginRequest(inbox.sender(), method, entry.array(), entry.cursor(), argumentsEnd);
        if (services.tapes != null) {
            services.tapes.request(inbox.sender(), method, future >= 0, entry.array(), entry.cursor(), argumentsEnd);
        }
        if (object.recording != null) {
            object.recording.request(inbox, entry, future);
        }
        if (object.profiler != null) {
            object.profiler.served(inbox.sender(), method, 1);
            object.profiler.request(inbox.sender(), method, entry.array(), entry.cursor(), argumentsEnd);
        }
        Object result = null;
        Throwable failure = null;
        try {
            result = protocol.dispatch(requireNonNull(object.state), method, entry);
        } catch (Throwable thrown) {
            failure = thrown;
        }
        if (object.profiler != null && entry.hasReadFuture()) {
            object.profiler.metFuture();
        }
        entry.finish();
        if (future >= 0 || failure != null || context.suspending()) {
            conclude(object, object.served, method, inbox.sender(), future, result, failure);
        }
    }

    private boolean carryOn(ActiveObject object, Suspended request) {
        if (request.reason() == Suspended.Reason.SERVE) {
            sends.deliverLocally();
            Inbox inbox = ServicePolicies.from(object, request.awaitedSender(), channelTable);
            if (!isReady(inbox, object)) {
                return false;
            }
            object.suspended = request.served();
            serve(object, requireNonNull(inbox), true);
            return true;
        }
        if (object.awaitedTask != null) {
            runOrAwait(object, object.awaitedTask);
        }
        if (object.awaitedFuture != null && !object.awaitedFuture.hasValue()) {
            object.awaitedFuture.whenChanged(object);
            population.awaitingSlots.set(object.slot);
            return false;
        }
        object.awaitedFuture = null;
        population.awaitingSlots.clear(object.slot);
        object.suspended = request.outer();
        services.reason = request.reason();
        Object result = null;
        Throwable failure = null;
        // Only a resumed request has no entry open. A round trip would replace the object under its running frames.
        services.shortcut = roundTrip == null && object.guard() == null ? shortcut : null;
        try {
            result = context.resume(request.frames(), population.program().resumePoints());
        } catch (Throwable thrown) {
            failure = thrown;
        }
        services.shortcut = null;
        conclude(object, request.number(), request.method(), request.sender(), request.future(), result, failure);
        if (object.state == null) {
            object.suspended = null;
        } else if (onTop != null) {
            object.suspended = onTop.with(onTop.frames(), object.suspended);
            onTop = null;
        }
        return true;
    }

    private void runOrAwait(ActiveObject caller, OwnTask task) {
        caller.awaitedTask = null;
        tasks.runIfBrief(task);
        caller.awaitedFuture = task.isFinished() ? null : task.cell();
    }

    /**
     * If the request stops short, the object ends up just as if the asker had been suspended first. {@link
     * Exceptions#location} looks for this frame.
     */
    private Suspended.@Nullable Reason serveOnTop(ActiveObject object, long sender) {
        Inbox inbox = ServicePolicies.from(object, sender, channelTable);
        if (inbox == null || inbox.isEmpty() || outOfTime || object.heldBy != null || !context.canSuspend()) {
            return Suspended.Reason.SERVE;
        }
        Suspended beneath = object.suspended;
        object.suspended = null;
        services.shortcut = null;
        context.interpose(() -> serve(object, inbox, true));
        services.shortcut = shortcut;
        onTop = object.suspended;
        object.suspended = beneath;
        countStep();
        return onTop == null && object.state != null ? null : Suspended.Reason.SERVED;
    }

    /** Deals with whichever way a request has stopped running. */
    private void conclude(
            ActiveObject object,
            long number,
            int method,
            long sender,
            long future,
            @Nullable Object result,
            @Nullable Throwable failure) {
        if (failure != null) {
            context.requireProgramsOwn(failure);
        }
        if (context.suspending()) {
            object.suspended = new Suspended(
                    context.takeContinuation(),
                    number,
                    method,
                    sender,
                    future,
                    services.reason,
                    services.awaitedSender,
                    object.suspended);
            services.reason = Suspended.Reason.PAUSE;
            if (roundTrip != null) {
                roundTrip.replace(object);
            }
            return;
        }
        Throwable thrown = failure != null || future < 0 ? failure : reply(object, sender, future, result);
        if (thrown != null) {
            ThrowSite site = siteOf(object, number, method, sender);
            if (future < 0 || Unavailable.is(thrown)) {
                halt(object, site, thrown);
            } else {
                fail(object, sender, future, site, thrown);
            }
        }
    }

    /** Returns what was thrown, if the result can't be sent. */
    private @Nullable Throwable reply(ActiveObject object, long sender, long future, @Nullable Object result) {
        WordList words;
        try {
            if (result == null) {
                throw Misuse.nullFuture();
            }
            words = services.encode(result);
        } catch (Throwable thrown) {
            return thrown;
        }
        send(object, sender, future, words, words.size());
        return null;
    }

    private void fail(ActiveObject object, long sender, long future, ThrowSite site, Throwable thrown) {
        RequestFailedException failure = describe(thrown);
        Trace trace = Trace.of(site, thrown, failure);
        population.thrown =
                population.thrown.plus(Thrown.byRequest(site, requireNonNull(failure.getMessage()), locate(thrown)));
        population.traces = population.traces.plus(Traces.ofFailedFuture(trace));
        var words = new WordList();
        send(
                object,
                sender,
                future,
                words,
                population.program().values().writeFailure(failure, Route.of(trace), words));
    }

    private void send(ActiveObject object, long sender, long future, WordList reply, int wordsInHistory) {
        object.history = Fold.words(Fold.of(object.history, Tape.REPLY), reply.array(), 0, wordsInHistory);
        if (services.tapes != null) {
            services.tapes.reply(reply.array(), wordsInHistory);
        }
        if (object.profiler != null) {
            object.profiler.reply(sender, reply, wordsInHistory);
        }
        HubGuard guard = object.guard();
        if (guard != null) {
            guard.reply(reply);
        }
        sends.outbox(new Channel(object.id, sender, true)).reply(future, reply);
    }

    private ThrowSite siteOf(ActiveObject object, long number, int method, long sender) {
        String name = requireNonNull(object.protocol).methodName(method);
        return ThrowSite.ofRequest(
                object.id,
                object.name(),
                number,
                name,
                sender,
                population.program().wiredName(sender));
    }

    private static ThrowSite betweenRequests(ActiveObject object, String during) {
        return ThrowSite.betweenRequests(object.id, object.name(), object.served, during);
    }

    @SuppressWarnings("unchecked") // The compiler matched the argument to the constructor at the call of spawn.
    private void bear(ActiveObject child) {
        Inbox inbox = child.inboxes[0];
        EntryReader entry = inbox.open();
        population.giveType(child, entry.getString());
        Object constructor = RawFields.allocate(population.program().classNamed(entry.getString()));
        child.asChild().name = entry.getString();
        child.history = Fold.words(Fold.of(0, BIRTH), entry.array(), entry.cursor(), entry.end());
        Throwable failure = null;
        context.pin();
        try {
            Object argument = population.program().values().read(entry);
            Object state = ((Function<@Nullable Object, ?>) constructor).apply(argument);
            child.state = requireNonNull(requireNonNull(child.protocol).type().cast(state), "");
        } catch (Throwable thrown) {
            failure = thrown;
        } finally {
            context.unpin();
        }
        entry.finish();
        steps++;
        if (failure != null) {
            halt(child, betweenRequests(child, "constructor"), failure);
        }
    }

    private void halt(ActiveObject object, ThrowSite site, Throwable thrown) {
        RequestFailedException summary = describe(thrown);
        object.failure = new Failure(
                object.id, object.name(), site.during(), requireNonNull(summary.getMessage()), locate(thrown));
        population.traces = population.traces.plus(Traces.ofHalt(Trace.of(site, thrown, summary)));
        object.state = null;
        object.suspended = null;
        object.heldBy = null;
        discardRequests(object);
    }

    static void discardRequests(ActiveObject halted) {
        for (Inbox inbox : halted.inboxes) {
            inbox.discard();
        }
        if (halted.merge != null) {
            halted.merge.discard();
        }
    }

    private String locate(Throwable thrown) {
        context.pin();
        try {
            return Exceptions.location(thrown);
        } finally {
            context.unpin();
        }
    }

    private RequestFailedException describe(Throwable thrown) {
        context.pin();
        try {
            return Exceptions.summary(thrown);
        } finally {
            context.unpin();
        }
    }
}
