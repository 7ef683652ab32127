package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.PlainReader;
import idem.engine.calls.Protocol;
import idem.engine.channels.Channel;
import idem.engine.channels.ChannelCollector;
import idem.engine.channels.ChannelTable;
import idem.engine.channels.Inbox;
import idem.engine.channels.Merge;
import idem.engine.channels.SendTable;
import idem.engine.channels.Slots;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.engine.futures.PartImages;
import idem.engine.plan.LoadedProgram;
import idem.engine.skipping.TapeDeck;
import idem.engine.snapshot.Scale;
import idem.engine.trace.Tracer;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Trace;
import idem.verifier.outcome.Traces;
import idem.verifier.program.ObjectIds;
import idem.verifier.program.Steps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The objects of one shard, and the queue of those that may be able to move. */
public final class Population implements ChannelTable.Receivers {
    private final LoadedProgram program;
    private final ChannelTable channelTable;
    private final SendTable sends;
    private final ChannelCollector collector;
    private final FutureTable futures;
    private final Tracer tracer;
    final TapeDeck deck;
    private final ObjectsById objects = new ObjectsById();
    private final Slots<ActiveObject> slots = new Slots<>();
    private final List<ObjectGroup> groups = new ArrayList<>();
    private final TurnQueue turns = new TurnQueue(new ActiveObject(ActiveObject.NOBODY, new Inbox[0], this));

    /** The objects whose last turn left them held back by flow control. */
    private final Set<ActiveObject> held = new LinkedHashSet<>();

    /** Those of the objects that have waited for a future in the middle of a request, and have yet to go on. */
    final BitSet awaitingSlots = new BitSet();

    private final Map<Protocol, Cohort> cohorts = new LinkedHashMap<>();

    /** Counts from before the checkpoint that this shard started from. */
    final Map<String, Long> servedEarlier = new HashMap<>();

    @Nullable
    TurnObserver observer;

    Children retired = Children.NONE;
    Thrown thrown = Thrown.NONE;
    Traces traces = Traces.NONE;
    final ReportedSteps steps = new ReportedSteps();
    private final ChildMemory childMemory;
    private final RunAhead runAhead;

    public Population(
            LoadedProgram program,
            ChannelTable channelTable,
            SendTable sends,
            ChannelCollector collector,
            FutureTable futures,
            Tracer tracer,
            TapeDeck deck,
            long queueBytes) {
        this.program = program;
        this.channelTable = channelTable;
        this.sends = sends;
        this.collector = collector;
        this.futures = futures;
        this.tracer = tracer;
        this.deck = deck;
        var parts = new PartImages(futures);
        var scale = new Scale(program.statics(), ObjectHeap::isExternal, object -> parts.partOf(object) != null);
        childMemory = new ChildMemory(scale, queueBytes);
        runAhead = new RunAhead(queueBytes, tracer.lookedNs());
    }

    @Override
    public void conceive(long child, Inbox fromParent) {
        childMemory.conceived();
        var object = new ActiveObject(child, new Inbox[] {fromParent}, this);
        enrol(object);
        tracer.woke(object);
        turns.addUnborn(object);
    }

    @Override
    public void release(long child) {
        ActiveObject object = objects.get(child);
        if (object != null) {
            object.released = true;
            object.touch();
            wake(object);
        }
    }

    @Override
    public boolean isReleased(long child) {
        ActiveObject object = objects.get(child);
        return object == null || object.released;
    }

    @Override
    public Merge mergeOf(long receiver) {
        return requireNonNull(requireNonNull(objects.get(receiver)).merge);
    }

    @Override
    public void wake(int slot) {
        ActiveObject object = slots.get(slot);
        if (object != null) {
            tracer.woke(object);
            turns.addReceiver(object);
        }
    }

    /** Notes that a task has ended with this reply, which is a failure. */
    public void taskThrew(int[] reply, Trace trace) {
        String exception = requireNonNull(
                program.values().readFailure(new PlainReader(reply, 0)).getMessage());
        thrown = thrown.plus(Thrown.byTask(trace.site(), exception));
        traces = traces.plus(Traces.ofFailedFuture(trace));
    }

    public boolean isAlive(long id) {
        return objects.get(id) != null;
    }

    /** Says whether an object here has still to make a future, as one that replays may. */
    public boolean isYetToMake(FutureName future) {
        ActiveObject caller = objects.get(future.caller());
        return caller != null && caller.futures <= future.number();
    }

    /** Returns the least {@linkplain idem.engine.channels.Caller#age age} at which an object can send again. */
    public long nextAgeOf(long id) {
        ActiveObject object = objects.get(id);
        return object == null ? 0 : object.nextAge();
    }

    /** Counts the objects that are waiting for a turn. */
    public int awake() {
        return turns.size();
    }

    /** Counts the objects that could run, but would only fill memory, and go on by a {@link #tick} at the latest; and those whose tapes are on their way. */
    public int deferred() {
        return runAhead.deferredObjects() + deck.fetches();
    }

    public void tick(long nowNs) {
        runAhead.tick(nowNs);
    }

    public void dropTapes() {
        for (ActiveObject object : objects()) {
            if (object.profiler != null && object.profiler.dropTails()) {
                object.touch();
            }
        }
    }

    /** Gives back what the shard has of its host's room for tapes. */
    public void dismiss() {
        deck.close();
    }

    /** Counts the objects that flow control is holding back. */
    public long held() {
        return held.size();
    }

    /** Counts the objects that wait for futures. */
    public int awaiting() {
        return awaitingSlots.cardinality();
    }

    public long size() {
        return objects.size() + retired.count();
    }

    public Steps steps() {
        return steps.sum();
    }

    public long requestsServed() {
        long count = 0;
        for (long earlier : servedEarlier.values()) {
            count += earlier;
        }
        for (Cohort cohort : cohorts.values()) {
            for (long each : cohort.served) {
                count += each;
            }
        }
        return count;
    }

    /** Estimates the memory taken by children since the last commit, since only commits can collect them. */
    public long backlogBytes() {
        return childMemory.backlogBytes();
    }

    public void checkpoint() {
        childMemory.checkpoint();
    }

    public void commit() {
        childMemory.commit();
    }

    Map<String, Long> requestsByMethod() {
        Map<String, Long> counts = new TreeMap<>(servedEarlier);
        cohorts.forEach((protocol, cohort) -> {
            long[] byMethod = cohort.served;
            for (int method = 0; method < byMethod.length; method++) {
                if (byMethod[method] > 0) {
                    counts.merge(protocol.reportedName(method), byMethod[method], Long::sum);
                }
            }
        });
        return counts;
    }

    /** Adds an object, awake, with whatever inboxes the channel table already has for it. */
    ActiveObject add(long id, long[] senders) {
        Inbox[] inboxes = new Inbox[senders.length];
        for (int i = 0; i < senders.length; i++) {
            inboxes[i] = channelTable.inbox(Channel.requests(senders[i], id));
        }
        var object = new ActiveObject(id, inboxes, this);
        enrol(object);
        wake(object);
        object.fromWiring = channelTable.existingInbox(Channel.requests(ObjectIds.WIRING, id));
        object.fromSelf = channelTable.existingInbox(Channel.requests(id, id));
        return object;
    }

    private void enrol(ActiveObject object) {
        objects.add(object);
        object.slot = slots.add(object);
        if (groups.isEmpty() || !groups.getLast().hasRoomFor(1)) {
            groups.add(new ObjectGroup());
        }
        groups.getLast().add(object);
    }

    void giveType(ActiveObject object, String type) {
        Protocol protocol = program.protocol(program.classNamed(type));
        object.protocol = protocol;
        object.cohort = cohorts.computeIfAbsent(protocol, _ -> new Cohort(protocol.methods()));
        object.merge = protocol.merged() && object.inboxes.length > 0
                ? new Merge(channelTable, object.id, object.inboxes, protocol)
                : null;
        TapeRoles.assign(object, this);
    }

    /** Removes a child that is idle and that nobody can call again. */
    void retire(ActiveObject child) {
        if (objects.remove(child.id)) {
            retired = retired.plus(Children.of(child.id, child.served, child.history));
            channelTable.drop(child.inboxes[0]);
            slots.remove(child.slot);
            child.retired = true;
            steps.retire(child.id);
            child.state = null;
            child.statics = null;
            child.tracker.clear();
        }
    }

    /** Hears that an object's turn has ended, and that what it wrote has been passed on. */
    void endTurn(ActiveObject object, boolean wasHeld) {
        turns.endTurn();
        object.touch();
        if (object.heldBy != null) {
            held.add(object);
        } else if (wasHeld) {
            held.remove(object);
        }
        if (ObjectIds.isChild(object.id) && object.suspended == null) {
            rested(object);
        }
    }

    private void rested(ActiveObject child) {
        childMemory.rested(child);
        if (child.released && !isAlive(child.id)) {
            held.remove(child);
            collector.retired(child.id, child.children);
        }
    }

    void wake(ActiveObject object) {
        turns.add(object);
    }

    /** Names the earliest future that the waiting objects' next requests carry, if that is known. */
    public @Nullable FutureName phase() {
        return turns.phase();
    }

    /** Says whether an object will have a turn without anything having to come for it. */
    boolean isReady(ActiveObject object) {
        return object.queued || runAhead.isDeferred(object);
    }

    RunAhead runAhead() {
        return runAhead;
    }

    TurnQueue turns() {
        return turns;
    }

    Set<ActiveObject> heldObjects() {
        return held;
    }

    @Nullable
    ActiveObject find(long id) {
        return objects.get(id);
    }

    /** Lists all its objects by group, in the order in which they came. */
    List<ObjectGroup> groups() {
        ObjectGroup.compact(groups);
        return groups;
    }

    /** Lists its objects in the order in which they came. */
    List<ActiveObject> objects() {
        return groups.stream()
                .flatMap(group -> group.members.stream())
                .filter(object -> !object.retired)
                .toList();
    }

    LoadedProgram program() {
        return program;
    }

    ChannelTable channelTable() {
        return channelTable;
    }

    SendTable sends() {
        return sends;
    }

    Tracer tracer() {
        return tracer;
    }

    FutureTable futures() {
        return futures;
    }
}
