package idem.cli.report;

import idem.cluster.cache.NodeCache;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Reuse;
import idem.cluster.protocol.RunStatus;
import idem.engine.reuse.Tally;
import idem.engine.run.SkipReport;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a run took from its base, and what it computed again.
 *
 * @param counters those of each node that answered, which knows only of the work of its present process
 */
public record ReuseReport(Reuse reuse, SkipReport skipping, Collection<Map<String, Long>> counters) {
    /** Asks the nodes. */
    public static ReuseReport of(ClusterClient client, RunStatus run) {
        Reuse reuse = run.origin().booking().reuse();
        return new ReuseReport(
                reuse,
                run.skipping(),
                reuse.isGranted() ? client.counters(run.id()).values() : List.of());
    }

    public static boolean isWanted(Reuse reuse) {
        return reuse.isGranted() || !reuse.whyNot().isEmpty();
    }

    public String text() {
        if (!reuse.isGranted()) {
            return "nothing is reused, since " + Table.printable(reuse.whyNot());
        }
        boolean ranNoTasks = isCounted() && sum(Tally.REUSED) + sum(Tally.COMPUTED) == 0;
        long full = sum(NodeCache.BASES_CUT_SHORT);
        return (ranNoTasks && skipping.whyNot().isEmpty() ? objects() : tasks() + "; " + objects())
                + (full == 0 ? "" : "; nodes whose disks had no room for all of the base's work: " + full);
    }

    /** Lists the first few objects that differ from the base's, a line each. */
    public List<String> changedObjects() {
        int unnamed = skipping.changed() - skipping.changes().size();
        return Stream.concat(
                        skipping.changes().stream()
                                .map(change -> Table.printable(change.object() + " has changed: " + change.cause())),
                        Stream.of(String.format(Locale.ROOT, "and %,d more objects have changed", unnamed))
                                .filter(_ -> unnamed > 0))
                .toList();
    }

    private String objects() {
        return skipping.whyNot().isEmpty()
                ? String.format(
                        Locale.ROOT,
                        "objects skipped: %,d of %,d, whose logs are those of run %d",
                        skipping.skipped(),
                        skipping.objects(),
                        skipping.comparedWith())
                : "no object is skipped, since " + Table.printable(skipping.whyNot());
    }

    private String tasks() {
        if (!isCounted()) {
            return "it reused run " + reuse.baseNumber() + ", but no node still has the counts";
        }
        return String.format(
                Locale.ROOT,
                "tasks reused from run %d: %,d, which had taken %,.1f s; computed: %,d%s",
                reuse.baseNumber(),
                sum(Tally.REUSED),
                sum(Tally.SPARED_MS) / 1e3,
                sum(Tally.COMPUTED),
                sum(Tally.RECHECKED) == 0
                        ? ""
                        : String.format(Locale.ROOT, ", of which as spot checks: %,d", sum(Tally.RECHECKED)));
    }

    public Json json() {
        Json json = new Json().put("base", reuse.base()).put("why_not", reuse.whyNot());
        if (reuse.isGranted()) {
            json.put("skipping", skippingJson());
        }
        return reuse.isGranted() && isCounted()
                ? json.put(Tally.REUSED, sum(Tally.REUSED))
                        .put(Tally.COMPUTED, sum(Tally.COMPUTED))
                        .put(Tally.RECHECKED, sum(Tally.RECHECKED))
                        .put(NodeCache.BASES_CUT_SHORT, sum(NodeCache.BASES_CUT_SHORT))
                        .put("spared_seconds", sum(Tally.SPARED_MS) / 1e3)
                : json;
    }

    private Json skippingJson() {
        return new Json()
                .put("compared_with", skipping.comparedWith())
                .put("objects", skipping.objects())
                .put("skipped", skipping.skipped())
                .put("why_not", skipping.whyNot())
                .put("changed", skipping.changed())
                .put(
                        "changes",
                        skipping.changes().stream()
                                .map(change -> new Json()
                                        .put("object", change.object())
                                        .put("cause", change.cause()))
                                .toList());
    }

    private boolean isCounted() {
        return counters.stream().anyMatch(node -> node.containsKey(Tally.REUSED));
    }

    private long sum(String counter) {
        return counters.stream()
                .mapToLong(node -> node.getOrDefault(counter, 0L))
                .sum();
    }
}
