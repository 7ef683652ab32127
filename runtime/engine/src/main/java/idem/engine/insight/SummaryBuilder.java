package idem.engine.insight;

import java.util.HashMap;
import java.util.Map;

/** Adds up objects, or glances, in memory that does not grow with their number. */
public final class SummaryBuilder {
    /** Room for all that a thousand nodes report. */
    private static final int MOST_CAUSES = 1000 * TopK.PLACES;

    private final Map<String, ClassView> classes = new HashMap<>();
    private final TopK<ObjectView> busiest = new TopK<>(ObjectView.BUSIEST_FIRST);
    private final TopK<ObjectView> deepest = new TopK<>(ObjectView.DEEPEST_FIRST);
    private final Map<BlockedGroup.Place, BlockedGroup> blockedGroups = new HashMap<>();
    private final Map<String, Long> waitersByCause = new HashMap<>();

    public void add(ObjectView object) {
        add(ClassView.of(object));
        busiest.offer(object);
        if (object.queued() > 0) {
            deepest.offer(object);
        }
        if (object.doing().isWaiting()) {
            addWaiters(object.cause(), 1);
        }
        if (object.doing().isWaiting() || object.doing() == ObjectActivity.HALTED) {
            add(new BlockedGroup(1, object.queued(), object));
        }
    }

    public void add(ObjectSummary objectSummary) {
        objectSummary.classes().forEach(this::add);
        objectSummary.busiest().forEach(busiest::offer);
        objectSummary.deepest().forEach(deepest::offer);
        objectSummary.blockedGroups().forEach(this::add);
        objectSummary.awaited().forEach(awaited -> addWaiters(awaited.what(), awaited.waiters()));
    }

    /** Credits a class with time. */
    public void addCores(String type, double cores) {
        add(new ClassView(type, 0, 0, 0, 0, cores, 0, 0));
    }

    public ObjectSummary objectSummary() {
        var awaited = new TopK<>(Awaited.MOST_FIRST);
        waitersByCause.forEach((what, waiters) -> awaited.offer(new Awaited(what, waiters)));
        return new ObjectSummary(
                classes.values().stream().sorted(ClassView.BUSIEST_FIRST).toList(),
                busiest.ranking(),
                deepest.ranking(),
                blockedGroups.values().stream().sorted(BlockedGroup.WORST_FIRST).toList(),
                awaited.ranking());
    }

    private void add(ClassView view) {
        classes.merge(view.type(), view, ClassView::plus);
    }

    private void add(BlockedGroup blockedGroup) {
        blockedGroups.merge(blockedGroup.place(), blockedGroup, BlockedGroup::plus);
    }

    private void addWaiters(String cause, long waiters) {
        if (waitersByCause.size() == MOST_CAUSES && !waitersByCause.containsKey(cause)) {
            // As in Misra and Gries's count of frequent items: what many wait for outlasts any number of rare causes.
            waitersByCause.replaceAll((_, count) -> count - 1);
            waitersByCause.values().removeIf(count -> count == 0);
        }
        if (waitersByCause.size() < MOST_CAUSES || waitersByCause.containsKey(cause)) {
            waitersByCause.merge(cause, waiters, Long::sum);
        }
    }
}
