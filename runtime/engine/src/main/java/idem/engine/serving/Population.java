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
import idem.engine.snapshot.Scale;
import idem.engine.trace.Tracer;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Trace;
import idem.verifier.outcome.Traces;
import idem.verifier.program.ObjectIds;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The objects of one shard, and the queue of those that may be able to move. */
public final class Population implements ChannelTable.Receivers {
    private static final int OBJECTS_ASKED_FOR_PHASE = 4;

    private final LoadedProgram program;
    private final ChannelTable channelTable;
    private final SendTable sends;
    private final ChannelCollector sweeper;
    private final FutureTable futures;
    private final Tracer tracer;
    private final Map<Long, ActiveObject> objects = new LinkedHashMap<>();
    private final Slots<ActiveObject> slots = new Slots<>();
    private final ArrayDeque<ActiveObject> turns = new ArrayDeque<>();

    /**
     * Children are born newest first, so that a tree of them is walked depth first and only a little of it is alive at
     * once. Each adds {@link #birth} to the turns, which stands for whichever is newest when it comes up.
     */
    private final ArrayDeque<ActiveObject> unborn = new ArrayDeque<>();

    private final ActiveObject birth = new ActiveObject(ActiveObject.NOBODY, new Inbox[0], this);
    private final Map<Protocol, long[]> servedByProtocol = new LinkedHashMap<>();

    /** Counts from before the checkpoint that this shard started from. */
    final Map<String, Long> servedEarlier = new HashMap<>();

    Children retired = Children.NONE;
    Thrown thrown = Thrown.NONE;
    Traces traces = Traces.NONE;
    private final ChildMemory childMemory;

    public Population(
            LoadedProgram program,
            ChannelTable channelTable,
            SendTable sends,
            ChannelCollector sweeper,
            FutureTable futures,
            Tracer tracer,
            long queueBytes) {
        this.program = program;
        this.channelTable = channelTable;
        this.sends = sends;
        this.sweeper = sweeper;
        this.futures = futures;
        this.tracer = tracer;
        var parts = new PartImages(futures);
        var scale = new Scale(program.statics(), ObjectHeap::isExternal, object -> parts.partOf(object) != null);
        childMemory = new ChildMemory(scale, queueBytes);
    }

    @Override
    public void conceive(long child, Inbox fromParent) {
        childMemory.conceived();
        var object = new ActiveObject(child, new Inbox[] {fromParent}, this);
        objects.put(child, object);
        object.slot = slots.add(object);
        tracer.woke(object);
        object.queued = true;
        unborn.addLast(object);
        turns.addLast(birth);
    }

    @Override
    public void release(long child) {
        ActiveObject object = objects.get(child);
        if (object != null) {
            object.released = true;
            wake(object);
        }
    }

    @Override
    public boolean isReleased(long child) {
        ActiveObject object = objects.get(child);
        return object == null || object.released;
    }

    @Override
    public void wake(int slot) {
        ActiveObject object = slots.get(slot);
        if (object != null) {
            object.run();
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
        return objects.containsKey(id);
    }

    /** Says whether an object here has still to make a future, as one that replays may. */
    public boolean isYetToMake(FutureName future) {
        ActiveObject caller = objects.get(future.caller());
        return caller != null && caller.futures <= future.number();
    }

    /** Counts the objects that are waiting for a turn. */
    public int awake() {
        return turns.size();
    }

    /** Counts the objects that flow control is holding back. */
    public long held() {
        return objects.values().stream().filter(object -> object.heldBy != null).count();
    }

    public long size() {
        return objects.size() + retired.count();
    }

    public long requestsServed() {
        long count = 0;
        for (long earlier : servedEarlier.values()) {
            count += earlier;
        }
        for (long[] byMethod : servedByProtocol.values()) {
            for (long each : byMethod) {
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
        servedByProtocol.forEach((protocol, byMethod) -> {
            for (int method = 0; method < byMethod.length; method++) {
                if (byMethod[method] > 0) {
                    String name = protocol.type().getSimpleName() + "." + protocol.methodName(method);
                    counts.merge(name, byMethod[method], Long::sum);
                }
            }
        });
        return counts;
    }

    /** Adds an object, awake, with whatever inboxes the post already has for it. */
    ActiveObject add(long id, long[] senders) {
        Inbox[] inboxes = new Inbox[senders.length];
        for (int i = 0; i < senders.length; i++) {
            inboxes[i] = channelTable.inbox(Channel.requests(senders[i], id));
        }
        var object = new ActiveObject(id, inboxes, this);
        objects.put(id, object);
        object.slot = slots.add(object);
        wake(object);
        object.name = program.isWired(id) ? program.nameOf(id) : "";
        object.fromWiring = channelTable.existingInbox(Channel.requests(ObjectIds.WIRING, id));
        object.fromSelf = channelTable.existingInbox(Channel.requests(id, id));
        return object;
    }

    void giveType(ActiveObject object, String type) {
        Protocol protocol = program.protocol(program.classNamed(type));
        object.protocol = protocol;
        object.servedByMethod = servedByProtocol.computeIfAbsent(protocol, _ -> new long[protocol.methods()]);
        object.merge = protocol.merged() && object.inboxes.length > 0
                ? new Merge(channelTable, object.id, object.inboxes, protocol)
                : null;
    }

    /** Removes a child that is idle and that nobody can call again. */
    void retire(ActiveObject child) {
        if (objects.remove(child.id) != null) {
            retired = retired.plus(Children.of(child.id, child.served, child.history));
            channelTable.drop(child.inboxes[0]);
            slots.remove(child.slot);
            child.state = null;
        }
    }

    /** Hears that a child's turn has ended between two requests, and that what it wrote has been passed on. */
    void rested(ActiveObject child) {
        childMemory.rested(child);
        if (child.released && !isAlive(child.id)) {
            sweeper.retired(child.id, child.children);
        }
    }

    void wake(ActiveObject object) {
        if (!object.queued) {
            object.queued = true;
            turns.addLast(object);
        }
    }

    /** Queues an object whose slice has ended. One that had only part of the slice carries on in the next. */
    void interrupt(ActiveObject object, boolean shortChanged) {
        if (shortChanged && !object.queued) {
            object.queued = true;
            turns.addFirst(object);
        }
        wake(object);
    }

    /** Objects take their turns a phase at a time, so those at the two ends of the queue stand for the rest. */
    public @Nullable FutureName phase() {
        return earliest(turns.descendingIterator(), earliest(turns.iterator(), null));
    }

    private static @Nullable FutureName earliest(Iterator<ActiveObject> objects, @Nullable FutureName soFar) {
        FutureName earliest = soFar;
        for (int i = 0; i < OBJECTS_ASKED_FOR_PHASE && objects.hasNext(); i++) {
            Inbox[] inboxes = objects.next().inboxes;
            FutureName phase = inboxes.length == 0 ? null : inboxes[0].phase();
            if (phase != null && (earliest == null || phase.isBefore(earliest))) {
                earliest = phase;
            }
        }
        return earliest;
    }

    boolean isNextOfOtherType(ActiveObject object) {
        ActiveObject next = turns.peekFirst();
        return next != null && next.type() != object.type();
    }

    @Nullable
    ActiveObject nextTurn() {
        ActiveObject object = turns.pollFirst();
        if (object != null && object.id == birth.id) {
            object = unborn.removeLast();
        }
        if (object != null) {
            object.queued = false;
        }
        return object;
    }

    @Nullable
    ActiveObject find(long id) {
        return objects.get(id);
    }

    Collection<ActiveObject> objects() {
        return objects.values();
    }

    LoadedProgram program() {
        return program;
    }

    ChannelTable post() {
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
