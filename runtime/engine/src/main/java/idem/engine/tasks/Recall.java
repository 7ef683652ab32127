package idem.engine.tasks;

import idem.engine.calls.Values;
import idem.engine.plan.LoadedProgram;
import idem.engine.reuse.Lookup;
import idem.engine.reuse.Query;
import idem.engine.reuse.SealedReply;
import idem.engine.reuse.TaskCache;
import idem.engine.reuse.TaskKeys;
import idem.engine.run.RunState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's use of the {@link TaskCache}. A new task is <em>held</em>, and neither run nor lent, until the cache has been asked for
 * it. One lookup is under way at a time, for all the tasks that have gathered, and each ends.
 */
public final class Recall {
    private static final int MOST_TASKS_PER_LOOKUP = 1024;

    /** Hashing so many takes the shard a few milliseconds. */
    private static final long ENOUGH_WORDS_PER_LOOKUP = 1 << 20;

    private record Held(OwnTask task, TaskKeys.Key key, Query query) {}

    private final TaskQueue queue;
    private final TaskCache cache;
    private final LoadedProgram program;
    private final TaskKeys keys;
    private final Executor shard;
    private final Consumer<String> failure;
    private final ArrayDeque<OwnTask> unasked = new ArrayDeque<>();

    /** Those for which an answer had no room. */
    private final ArrayDeque<Held> toAskAgain = new ArrayDeque<>();

    /** The remembered replies of the tasks that are being computed all the same. */
    private final IdentityHashMap<OwnTask, int[]> expected = new IdentityHashMap<>();

    /** What the cache has said of each function in this turn. */
    private final Map<Class<?>, Boolean> isWorthAsking = new HashMap<>();

    private List<Held> asked = List.of();
    private long computed;

    /**
     * Makes it, for {@link TaskQueue#use}.
     *
     * @param shard runs an action later, as the shard's thread
     * @param failure fails the run
     */
    public Recall(TaskQueue queue, TaskCache cache, LoadedProgram program, Executor shard, Consumer<String> failure) {
        this.queue = queue;
        this.cache = cache;
        this.program = program;
        this.shard = shard;
        this.failure = failure;
        keys = cache.newKeys(program);
    }

    /** Says whether it takes a task that has not begun. */
    boolean holds(OwnTask task) {
        if (!cache.reuses()
                || !isWorthAsking.computeIfAbsent(task.function, type -> cache.isWorthAsking(type, program))) {
            return false;
        }
        task.isHeld = true;
        unasked.add(task);
        return true;
    }

    int held() {
        return unasked.size() + toAskAgain.size() + asked.size();
    }

    void forEachHeld(Consumer<OwnTask> action) {
        asked.forEach(held -> action.accept(held.task));
        toAskAgain.forEach(held -> action.accept(held.task));
        unasked.forEach(action);
    }

    /** Hears that the shard is about to give its thread back. */
    void endTurn(boolean mayFinishTasks) {
        if (computed > 0) {
            cache.computed(computed);
            computed = 0;
        }
        isWorthAsking.clear();
        if (mayFinishTasks && asked.isEmpty() && held() > 0) {
            ask();
        }
    }

    /** Takes a reply that was computed in this run, while its task still has its argument. */
    void computed(OwnTask task, int[] reply, long costNs, boolean hasLogged) {
        computed++;
        cache.tapeBudget().worked(costNs);
        int[] remembered = expected.isEmpty() ? null : expected.remove(task);
        if (remembered != null) {
            if (!Arrays.equals(remembered, reply)) {
                failure.accept("a spot check repeated a remembered task, "
                        + LoadedProgram.shortName(task.function.getName()) + ", which returned another value than in"
                        + " the run that is being reused" + RunState.EITHER_IS_WRONG);
            }
        } else if (cache.isWorthRemembering(costNs, task.argumentWords, reply.length)
                && !hasLogged
                && reply[0] != Values.FAILURE) {
            Held keyed = keyed(task);
            if (keyed != null) {
                cache.remember(keyed.query, keys.seal(keyed.key, reply, costNs));
            }
        }
    }

    private @Nullable Held keyed(OwnTask task) {
        TaskKeys.Key key = task.argument == null ? null : keys.of(task.function, task.argument);
        return key == null ? null : new Held(task, key, TaskCache.queryOf(key, task.function, task.caller(), program));
    }

    private void ask() {
        List<Held> batch = new ArrayList<>(toAskAgain);
        toAskAgain.clear();
        for (long words = 0;
                batch.size() < MOST_TASKS_PER_LOOKUP && words < ENOUGH_WORDS_PER_LOOKUP && !unasked.isEmpty(); ) {
            OwnTask task = unasked.remove();
            Held keyed = keyed(task);
            if (keyed == null) {
                queue.release(task);
            } else {
                batch.add(keyed);
                words += task.argumentWords;
            }
        }
        asked = batch;
        if (!batch.isEmpty()) {
            var _ = cache.find(batch.stream().map(Held::query).toList())
                    .thenAccept(lookup -> shard.execute(() -> take(lookup)));
        }
    }

    private void take(Lookup lookup) {
        List<Held> batch = asked;
        asked = List.of();
        var found = new BitSet();
        for (Lookup.Offer offer : lookup.offers()) {
            Held held = batch.get(offer.place());
            if (!found.get(offer.place()) && keys.opens(held.key, offer.reply())) {
                found.set(offer.place());
                use(held.task, offer.reply());
            }
        }
        for (int place = found.nextClearBit(0); place < batch.size(); place = found.nextClearBit(place + 1)) {
            Held held = batch.get(place);
            if (lookup.isUnexamined(place)) {
                toAskAgain.add(held);
            } else {
                cache.missed(held.query);
                queue.release(held.task);
            }
        }
        queue.press();
    }

    private void use(OwnTask task, SealedReply hit) {
        if (cache.accepts(hit)) {
            queue.settle(task, hit.words());
        } else {
            expected.put(task, hit.words());
            queue.release(task);
        }
    }
}
