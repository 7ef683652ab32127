package idem.engine.serving;

import static java.util.Objects.requireNonNull;

import idem.api.Selective;
import idem.engine.calls.Fold;
import idem.engine.calls.Protocol;
import idem.engine.channels.Caller;
import idem.engine.channels.Inbox;
import idem.engine.channels.Merge;
import idem.engine.channels.Outbox;
import idem.engine.channels.Spool;
import idem.engine.frames.ContinuationContext;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.engine.skipping.Examiner;
import idem.engine.skipping.Feeder;
import idem.engine.skipping.HubGuard;
import idem.engine.skipping.Profiler;
import idem.engine.snapshot.Tracker;
import idem.engine.tasks.OwnTask;
import idem.engine.trace.Traced;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.Milestones;
import idem.verifier.program.ObjectIds;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The engine's record of one active object. Running it wakes it: it joins its shard's queue of turns. */
final class ActiveObject extends Traced implements Caller, Runnable {
    static final long NOT_CHOSEN = -2;
    static final long NOBODY = -3;

    private static final byte[] NO_MILESTONES = {};

    final long id;

    /** Its number in its shard. */
    int slot;

    @Nullable
    ObjectGroup group;

    private final Population population;
    final Tracker tracker = new Tracker();

    /** Those of other objects, in wiring order. A child's only one is its parent's. */
    final Inbox[] inboxes;

    @Nullable
    Inbox fromWiring;

    @Nullable
    Inbox fromSelf;

    /** Null unless it is a child. */
    private final @Nullable Child child;

    /** Null until a child is born. */
    @Nullable
    Protocol protocol;

    /** Null until a child is born, and once any object has halted. */
    @Nullable
    Object state;

    /** Its own copies of static state; null until it needs one. */
    @Nullable
    Object @Nullable [] statics;

    /** The innermost request that it is in the middle of. */
    @Nullable
    Suspended suspended;

    @Nullable
    Failure failure;

    /** Between its steps, null unless it has requests to send before it may run again. */
    @Nullable
    Spool spool;

    /** The sender that a selective object has named and not yet served. */
    long chosen = NOT_CHOSEN;

    /** Whether a child's parent has let go of it. */
    boolean released;

    long served;
    long history;
    byte[] milestones = NO_MILESTONES;
    long futures;
    long children;
    int identities;
    long logged;

    @Nullable
    Set<String> published;

    /** At most one of these four is set, and only for a wired object: see {@link TapeRoles}. */
    @Nullable
    Profiler profiler;

    @Nullable
    Feeder feeder;

    @Nullable
    TapePlayer player;

    @Nullable
    Examiner examiner;

    // The rest is not checkpointed. A restored object is woken, and finds it out again.

    Cohort cohort = Cohort.NONE;

    @Nullable
    Merge merge;

    @Nullable
    Cell awaitedFuture;

    /** Null unless it has just been suspended for a task, which it will either run or wait for as a future. */
    @Nullable
    OwnTask awaitedTask;

    @Nullable
    Outbox heldBy;

    /** The commits that have found it held back since it last went on. */
    int commitsHeld;

    boolean queued;
    boolean retired;

    /** Null unless a stretch of it is being recorded. */
    @Nullable
    ObjectRecording recording;

    /** Whether it must stop serving a run after this request. */
    boolean interrupted;

    /** What a wired object has no need of. */
    static final class Child {
        /** It is empty until the child is born. */
        String name = "";

        /** For {@link ChildMemory}: the turns that have ended between requests, and the most that it has been seen to hold. */
        long rests;

        long weighedAgainAt;
        long weighedBytes;
    }

    ActiveObject(long id, Inbox[] inboxes, Population population) {
        this.id = id;
        this.inboxes = inboxes;
        this.population = population;
        child = ObjectIds.isChild(id) ? new Child() : null;
    }

    String name() {
        return child != null ? child.name : population.program().wiredName(id);
    }

    Child asChild() {
        return requireNonNull(child);
    }

    @Override
    public void run() {
        population.tracer().woke(this);
        population.wake(this);
    }

    @Override
    protected long id() {
        return id;
    }

    @Override
    protected int slot() {
        return slot;
    }

    @Override
    protected Class<?> type() {
        return state != null ? state.getClass() : protocol != null ? protocol.type() : Object.class;
    }

    @Override
    public Cell newFuture(String callee, String method, boolean halted) {
        var name = new FutureName(id, futures++);
        FutureTable table = population.futures();
        return halted ? table.callInVain(name, callee, method) : table.call(name, callee, method);
    }

    @Override
    public void holdBack(Outbox full) {
        heldBy = full;
        interrupted = true;
        ContinuationContext.current().pollSoon();
    }

    @Override
    public Spool spool() {
        if (spool == null) {
            spool = new Spool(population.sends(), id);
        }
        return spool;
    }

    @Override
    public long age() {
        return 1 + served + futures + children + (published == null ? 0 : published.size());
    }

    /** Returns the least age at which it can send again. Call it between turns. */
    long nextAge() {
        boolean needsRequest = protocol != null && suspended == null && !(state instanceof Selective);
        return spool != null ? 0 : age() + (needsRequest ? 1 : 0);
    }

    /** Returns null unless it is the hub of a smaller plan. */
    @Nullable
    HubGuard guard() {
        return feeder == null ? null : feeder.guard();
    }

    /** Notes that the next checkpoint must read it. */
    void touch() {
        requireNonNull(group).touch();
    }

    /** Hears that its code has stopped running, and says whether it has spooled requests to send. */
    boolean sealSpool() {
        if (spool != null && !spool.seal()) {
            spool = null;
        }
        return spool != null;
    }

    @Override
    public void calledItself() {
        interrupted = true;
    }

    /** Adds a request, whose arguments are the words from {@code from} up to {@code to}, to its history. */
    void beginRequest(long sender, int method, int[] words, int from, int to) {
        cohort.served[method]++;
        beginRequest(Fold.words(Fold.of(history, (sender << 16) + method), words, from, to));
    }

    /** Counts a request, with the history that it leads to. */
    void beginRequest(long newHistory) {
        history = newHistory;
        if (Milestones.isAt(++served)) {
            addMilestone();
        }
    }

    /** Records a result's name, and says whether it is new. */
    boolean publishes(String result) {
        if (published == null) {
            published = new TreeSet<>();
        }
        return published.add(result);
    }

    private void addMilestone() {
        if (!ObjectIds.isChild(id)) {
            milestones = Milestones.append(milestones, history);
        }
    }
}
