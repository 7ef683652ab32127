package idem.engine.tasks;

import idem.engine.calls.Values;
import idem.engine.plan.LoadedProgram;
import idem.engine.reuse.Lookup;
import idem.engine.reuse.Query;
import idem.engine.reuse.ReplyPieces;
import idem.engine.reuse.SealedReply;
import idem.engine.reuse.StoredReply;
import idem.engine.reuse.TaskCache;
import idem.engine.reuse.TaskKeys;
import idem.engine.run.RunState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's use of the {@link TaskCache}. A new task is <em>held</em>, and neither run nor lent, until the cache has been asked for
 * it. One lookup is under way at a time, for all the tasks that have gathered, and each ends. One that is found stays held among the {@link Hits}.
 */
public final class Recall {
    private static final int MOST_TASKS_PER_LOOKUP = 1024;

    /** Hashing so many takes the shard a few milliseconds. */
    private static final long ENOUGH_WORDS_PER_LOOKUP = 1 << 20;

    private static final int WORDS_READ_PER_WORD_HASHED = 8;

    private static final int COPIES_TO_STORE = 3;

    private record Held(OwnTask task, TaskKeys.Key key, Query query) {}

    /** A held task that is being asked for, with the key of the next piece of its reply. */
    private record Sought(Held held, TaskKeys.Key key, ReplyPieces pieces) {
        Query query() {
            return held.query.withKey(key);
        }
    }

    private final TaskQueue queue;
    private final TaskCache cache;
    private final LoadedProgram program;
    private final TaskKeys keys;
    private final Executor shard;
    private final Consumer<String> failure;
    private final Hits hits;
    private final ArrayDeque<OwnTask> unasked = new ArrayDeque<>();

    /** Those for which an answer had no room, or whose replies have more pieces. */
    private final ArrayDeque<Sought> toAskAgain = new ArrayDeque<>();

    /** The remembered replies of the tasks that are being computed all the same. */
    private final IdentityHashMap<OwnTask, ReplyPieces> expected = new IdentityHashMap<>();

    /** What the cache has said of each function in this turn. */
    private final Map<Class<?>, Boolean> isWorthAsking = new HashMap<>();

    /** The keys of unfinished tasks with large arguments, which take long to make, and may outlast those. */
    private final IdentityHashMap<OwnTask, Held> largeKeys = new IdentityHashMap<>();

    /** Whether the latest task with a large argument took long enough to pay for hashing all of that. */
    private boolean doLargeTasksPay = true;

    private List<Sought> asked = List.of();

    /** Whether a task that is yet to be asked for may be awaited. */
    private boolean mayOweAwaited;

    private boolean isSettlingPosted;

    // These three are of this turn.

    private final List<StoredReply> unstored = new ArrayList<>();
    private long computed;
    private long remembered;

    /**
     * Makes it, for {@link TaskQueue#use}.
     *
     * @param windowBytes see {@link Hits}
     * @param shard runs an action later, as the shard's thread
     * @param failure fails the run
     */
    public Recall(
            TaskQueue queue,
            TaskCache cache,
            LoadedProgram program,
            long windowBytes,
            Executor shard,
            Consumer<String> failure) {
        this.queue = queue;
        this.cache = cache;
        this.program = program;
        this.shard = shard;
        this.failure = failure;
        keys = cache.newKeys(program);
        hits = new Hits(queue, cache.room(), windowBytes);
    }

    /** Says whether it takes a task that has not begun. */
    boolean holds(OwnTask task) {
        if (!cache.reuses()
                || !isWorthAsking.computeIfAbsent(task.function, type -> cache.isWorthAsking(type, program))) {
            return false;
        }
        task.isHeld = true;
        unasked.add(task);
        mayOweAwaited |= task.awaited;
        return true;
    }

    int held() {
        return unasked.size() + toAskAgain.size() + asked.size() + hits.size();
    }

    void hearOfAwaitedTask() {
        mayOweAwaited = true;
        hits.hearOfAwaitedTask();
    }

    boolean hasHits() {
        return hits.size() > 0;
    }

    /** Lets more replies come, though nobody awaits them. The run can't end before they have. */
    void openWindow() {
        hits.openWindow();
    }

    void forEachHeld(Consumer<OwnTask> action) {
        hits.forEach(action);
        asked.forEach(sought -> action.accept(sought.held.task));
        toAskAgain.forEach(sought -> action.accept(sought.held.task));
        unasked.forEach(action);
    }

    /** Hears that the shard is about to give its thread back. */
    void endTurn(boolean mayFinishTasks) {
        if (computed > 0) {
            cache.keep(unstored);
            cache.computed(computed, remembered);
            unstored.clear();
            computed = 0;
            remembered = 0;
        }
        isWorthAsking.clear();
        if (!mayFinishTasks) {
            return;
        }
        if (hits.areDue() && !isSettlingPosted) {
            isSettlingPosted = true;
            shard.execute(() -> {
                isSettlingPosted = false;
                settleHits();
            });
        }
        if (asked.isEmpty() && held() > hits.size()) {
            if (!hits.areEnough()) {
                ask(_ -> true);
            } else if (mayOweAwaited && !hits.areDue()) {
                ask(task -> task.awaited);
            }
        }
    }

    /** Takes a reply that was computed in this run, before its task lets go of its argument. */
    void computed(OwnTask task, int[] reply, long costNs, boolean hasLogged) {
        computed++;
        cache.tapeBudget().worked(costNs);
        Held large = TaskKeys.isLarge(task.argumentWords) ? takeLargeKey(task, costNs) : null;
        ReplyPieces earlier = expected.isEmpty() ? null : expected.remove(task);
        if (earlier != null) {
            if (!Arrays.equals(earlier.reply(), reply)) {
                failure.accept("a spot check repeated a remembered task, "
                        + LoadedProgram.shortName(task.function.getName()) + ", which returned another value than in"
                        + " the run that is being reused" + RunState.EITHER_IS_WRONG);
            }
        } else if (!hasLogged && reply[0] != Values.FAILURE) {
            remember(task, large, reply, costNs);
        }
    }

    /** A key that has been made costs nothing more. */
    private void remember(OwnTask task, @Nullable Held made, int[] reply, long costNs) {
        int argumentWords = made == null ? task.argumentWords : 0;
        int leastReplyWords =
                ReplyPieces.isPacked(reply.length) ? reply.length / WORDS_READ_PER_WORD_HASHED : reply.length;
        if (reply.length > ReplyPieces.MOST_REPLY_WORDS
                || !cache.isWorthRemembering(costNs, argumentWords, leastReplyWords)
                || !cache.room().lends((long) COPIES_TO_STORE * Integer.BYTES * reply.length)) {
            return;
        }
        List<int[]> pieces = ReplyPieces.cut(reply);
        int replyWords = pieces.stream().mapToInt(piece -> piece.length).sum();
        if (cache.isWorthRemembering(costNs, argumentWords, replyWords)) {
            Held keyed = made == null ? keyed(task) : made;
            if (keyed != null) {
                remembered++;
                for (int piece = 0; piece < pieces.size(); piece++) {
                    TaskKeys.Key key = keys.ofPiece(keyed.key, piece);
                    unstored.add(new StoredReply(keyed.query.withKey(key), keys.seal(key, pieces.get(piece), costNs)));
                }
            }
        }
    }

    /** Makes a large argument's key while the task still has that argument, unless it is unlikely to pay. */
    void noteArgument(OwnTask task) {
        int[] argument = task.argument;
        if (argument != null
                && TaskKeys.isLarge(argument.length)
                && cache.remembers()
                && !largeKeys.containsKey(task)
                && (keys.isCheap(argument) || doLargeTasksPay)) {
            Optional.ofNullable(keyed(task)).ifPresent(keyed -> largeKeys.put(task, keyed));
        }
    }

    private @Nullable Held takeLargeKey(OwnTask task, long costNs) {
        doLargeTasksPay = cache.isWorthRemembering(costNs, task.argumentWords, 0);
        if (cache.isWorthRemembering(costNs, task.argumentWords / WORDS_READ_PER_WORD_HASHED, 0)) {
            noteArgument(task);
        }
        return largeKeys.remove(task);
    }

    private void release(Held held) {
        if (TaskKeys.isLarge(held.task.argumentWords)) {
            largeKeys.put(held.task, held);
        }
        queue.release(held.task);
    }

    private @Nullable Held keyed(OwnTask task) {
        TaskKeys.Key key = task.argument == null ? null : keys.of(task.function, task.argument);
        return key == null ? null : new Held(task, key, TaskCache.queryOf(key, task.function, task.caller(), program));
    }

    private void ask(Predicate<OwnTask> which) {
        List<Sought> batch = new ArrayList<>();
        toAskAgain.removeIf(sought -> which.test(sought.held.task) && batch.add(sought));
        Iterator<OwnTask> rest = unasked.iterator();
        for (long words = 0;
                batch.size() < MOST_TASKS_PER_LOOKUP && words < ENOUGH_WORDS_PER_LOOKUP && rest.hasNext(); ) {
            OwnTask task = rest.next();
            if (!which.test(task)) {
                continue;
            }
            rest.remove();
            Held keyed = keyed(task);
            if (keyed == null) {
                queue.release(task);
            } else {
                batch.add(new Sought(keyed, keyed.key, new ReplyPieces()));
                words += task.argumentWords;
            }
        }
        mayOweAwaited &= rest.hasNext();
        asked = batch;
        if (!batch.isEmpty()) {
            var _ = cache.find(batch.stream().map(Sought::query).toList())
                    .thenAccept(lookup -> shard.execute(() -> take(lookup)));
        }
    }

    private void take(Lookup lookup) {
        List<Sought> batch = asked;
        asked = List.of();
        var found = new BitSet();
        for (Lookup.Offer offer : lookup.offers()) {
            Sought sought = batch.get(offer.place());
            if (!found.get(offer.place()) && keys.opens(sought.key, offer.reply())) {
                found.set(offer.place());
                use(sought, offer.reply());
            }
        }
        for (int place = found.nextClearBit(0); place < batch.size(); place = found.nextClearBit(place + 1)) {
            Sought sought = batch.get(place);
            if (lookup.isUnexamined(place)) {
                askAgain(sought);
            } else {
                cache.missed(sought.held.query);
                release(sought.held);
            }
        }
        settleHits();
    }

    private void askAgain(Sought sought) {
        toAskAgain.add(sought);
        mayOweAwaited |= sought.held.task.awaited;
    }

    private void settleHits() {
        hits.settle();
        queue.press();
    }

    private void use(Sought sought, SealedReply hit) {
        Held held = sought.held;
        ReplyPieces pieces = sought.pieces;
        if (!pieces.add(hit.words())) {
            askAgain(new Sought(held, keys.ofPiece(held.key, pieces.count()), pieces));
        } else if (cache.accepts(hit)) {
            hits.add(held.task, pieces);
        } else {
            expected.put(held.task, pieces);
            release(held);
        }
    }
}
