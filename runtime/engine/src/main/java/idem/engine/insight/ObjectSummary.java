package idem.engine.insight;

import java.util.List;

/**
 * A summary of some objects: those of a shard, a node or a whole run. Each list has its most telling entry first. Shards
 * are seen at slightly different moments, so the parts need not agree.
 */
public record ObjectSummary(
        List<ClassView> classes,
        List<ObjectView> busiest,
        List<ObjectView> deepest,
        List<BlockedGroup> blockedGroups,
        List<Awaited> awaited) {
    private static final double COMMON_SHARE = 0.02;

    public static ObjectSummary sum(List<ObjectSummary> parts) {
        var tally = new SummaryBuilder();
        parts.forEach(tally::add);
        return tally.objectSummary();
    }

    /** Returns what a good share of the waiting objects wait for. When each waits for its neighbour, that is nothing. */
    public List<Awaited> commonCauses() {
        double least = Math.max(2, COMMON_SHARE * total().waiting());
        return awaited.stream().filter(cause -> cause.waiters() >= least).toList();
    }

    /** Returns the sum of all classes. */
    public ClassView total() {
        return classes.stream().reduce(new ClassView("", 0, 0, 0, 0, 0, 0, 0), ClassView::plus);
    }
}
