package idem.engine.serving;

import idem.engine.channels.Inbox;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The objects of a shard that may be able to move, in the order of their waking.
 *
 * <p>But those that a turn has just <em>fed</em> go next, while its words are in the cache and before more pile up. The objects that
 * they wake in turn join the back, so that two which feed each other can't starve the rest.
 */
final class TurnQueue {
    private static final int OBJECTS_ASKED_FOR_PHASE = 4;
    private static final int OBJECTS_PREFETCHED = 16;

    private final ArrayDeque<ActiveObject> turns = new ArrayDeque<>();
    private final ArrayDeque<ActiveObject> fed = new ArrayDeque<>();

    /**
     * Children are born newest first, so that a tree of them is walked depth first and only a little of it is alive at
     * once. Each adds {@link #birth} to the turns, which stands for whichever is newest when it comes up.
     */
    private final ArrayDeque<ActiveObject> unborn = new ArrayDeque<>();

    private final ActiveObject birth;

    /** Whether an object from {@link #turns} is having its turn. */
    private boolean isFeeding;

    /** The future that the requests of such a turn last carried, in the latest slice. */
    private @Nullable FutureName latestPhase;

    private int untilPrefetch;

    /** Keeps the JIT from leaving the reads of {@link #prefetch} out. */
    @SuppressWarnings("unused")
    private int prefetched;

    /** Takes an object that never runs. */
    TurnQueue(ActiveObject nobody) {
        birth = nobody;
    }

    int size() {
        return turns.size() + fed.size();
    }

    void add(ActiveObject object) {
        if (!object.queued) {
            object.queued = true;
            turns.addLast(object);
        }
    }

    /** Adds an object for which words have come. One that is in the middle of a request would only run ahead of its peers. */
    void addReceiver(ActiveObject object) {
        if (isFeeding && !object.queued && object.suspended == null) {
            object.queued = true;
            fed.addLast(object);
        }
        add(object);
    }

    void addUnborn(ActiveObject child) {
        child.queued = true;
        unborn.addLast(child);
        turns.addLast(birth);
    }

    /** Adds an object whose slice has ended. One that had only part of the slice carries on in the next. */
    void addInterrupted(ActiveObject object, boolean shortChanged) {
        if (shortChanged && !object.queued) {
            object.queued = true;
            (isFeeding ? turns : fed).addFirst(object);
        }
        add(object);
    }

    void beginSlice() {
        latestPhase = null;
    }

    /** Removes the object whose turn it is. */
    @Nullable
    ActiveObject beginTurn() {
        if (--untilPrefetch <= 0) {
            prefetch(fed.isEmpty() ? turns : fed);
        }
        ActiveObject object = fed.pollFirst();
        isFeeding = object == null && !turns.isEmpty();
        if (isFeeding) {
            ActiveObject first = turns.removeFirst();
            object = first.id == birth.id ? unborn.removeLast() : first;
        }
        if (object != null) {
            object.queued = false;
        }
        return object;
    }

    /** Says whether the turn that is under way is that of an object which was not fed. */
    boolean isFeeding() {
        return isFeeding;
    }

    /** Hears that such an object is serving requests which carry this future. */
    void enterPhase(Cell future) {
        if (latestPhase == null || latestPhase.number() != future.number() || latestPhase.caller() != future.caller()) {
            latestPhase = future.name();
        }
    }

    void endTurn() {
        isFeeding = false;
    }

    @Nullable
    ActiveObject peek() {
        return fed.isEmpty() ? turns.peekFirst() : fed.peekFirst();
    }

    /** Objects take their turns a phase at a time, so those at the ends of the queue stand for the rest. */
    @Nullable
    FutureName phase() {
        FutureName ofTurns = earliest(turns.descendingIterator(), earliest(turns.iterator(), null));
        FutureName ofAll = fed.isEmpty() ? ofTurns : earliest(fed.iterator(), ofTurns);
        // Only first inboxes are asked, and a merge's futures may all be in the others.
        return ofAll == null ? latestPhase : ofAll;
    }

    /** Reads what the next few turns will begin with. The processor overlaps the cache misses of a loop that does little else. */
    private void prefetch(ArrayDeque<ActiveObject> queue) {
        untilPrefetch = Math.min(queue.size(), OBJECTS_PREFETCHED);
        if (untilPrefetch < OBJECTS_PREFETCHED / 4) {
            return;
        }
        int sum = 0;
        Iterator<ActiveObject> objects = queue.iterator();
        for (int left = untilPrefetch; left > 0; left--) {
            ActiveObject object = objects.next();
            sum += (int) object.history + (object.state instanceof Record ? 1 : 0);
            sum += object.inboxes.length > 0 && object.inboxes[0].isEmpty() ? 1 : 0;
            sum += object.suspended == null ? 0 : object.suspended.method();
        }
        prefetched = sum;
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
}
