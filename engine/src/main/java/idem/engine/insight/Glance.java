package idem.engine.insight;

import java.util.List;

/**
 * A summary of some objects: those of a shard, a node or a whole run. Each list has its most telling entry first. Shards
 * are seen at slightly different moments, so the parts need not agree.
 */
public record Glance(
        List<ClassView> classes,
        List<ObjectView> busiest,
        List<ObjectView> deepest,
        List<Stoppage> stoppages,
        List<Awaited> awaited) {
    public static final Glance EMPTY = new Tally().glance();

    public static Glance sum(List<Glance> parts) {
        var tally = new Tally();
        parts.forEach(tally::add);
        return tally.glance();
    }

    /** Returns the sum of all classes. */
    public ClassView total() {
        return classes.stream().reduce(new ClassView("", 0, 0, 0, 0, 0, 0, 0), ClassView::plus);
    }
}
