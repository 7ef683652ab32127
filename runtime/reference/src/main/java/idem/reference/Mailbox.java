package idem.reference;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One object's queues, and the rule for which of them is served next. Only the lanes are touched by other threads. */
final class Mailbox {
    private final Queue<Request> fromWiring = new ArrayDeque<>(0);
    private final Queue<Request> fromSelf = new ArrayDeque<>(0);
    private final Map<Long, Lane> lanes = new HashMap<>();
    private final @Nullable Merge merge;

    /** The lane that has been chosen and has not yet given its request. */
    private @Nullable Lane chosen;

    Mailbox(List<Lane> lanes, boolean merged) {
        lanes.forEach(lane -> this.lanes.put(lane.sender, lane));
        this.merge = merged ? new Merge(lanes) : null;
    }

    /**
     * Takes the request that must be served next, or returns null and will run {@code whenNews} when that may have
     * come. After a null, another thread may already be at work here.
     *
     * @param choice asked once for each request that is neither merged nor from the wiring or the object itself; null
     *     chooses a request that the object sent itself while it chose
     */
    @Nullable
    Request next(Supplier<@Nullable Lane> choice, Runnable whenNews) {
        if (chosen == null) {
            if (!fromWiring.isEmpty()) {
                return fromWiring.remove();
            }
            if (!fromSelf.isEmpty()) {
                return fromSelf.remove();
            }
            if (merge != null) {
                return merge.poll(whenNews);
            }
            chosen = choice.get();
            if (chosen == null) {
                return fromSelf.remove();
            }
        }
        Request request = chosen.poll(whenNews);
        if (request != null) {
            chosen = null;
        }
        return request;
    }

    void addFromWiring(Request request) {
        fromWiring.add(request);
    }

    void addFromSelf(Request request) {
        fromSelf.add(request);
    }

    @Nullable
    Request pollFromSelf() {
        return fromSelf.poll();
    }

    boolean hasFromSelf() {
        return !fromSelf.isEmpty();
    }

    boolean isMerged() {
        return merge != null;
    }

    /** Returns null if that object holds no reference to this one. */
    @Nullable
    Lane laneFrom(long sender) {
        return lanes.get(sender);
    }

    Collection<Lane> lanes() {
        return lanes.values();
    }

    /** Says what an object between requests is waiting for, if it has any queued. */
    Optional<String> describeWait() {
        if (fromSelf.isEmpty() && lanes().stream().allMatch(Lane::isEmpty)) {
            return Optional.empty();
        }
        return Optional.of((merge != null ? merge.awaited() : Objects.requireNonNull(chosen)).describeWait());
    }
}
