package idem.cli.report;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Reuse;
import idem.cluster.protocol.RunStatus;
import idem.engine.reuse.Tally;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a run took from its base, and what it computed again.
 *
 * @param counters those of each node that answered, which knows only of the work of its present process
 */
public record ReuseReport(Reuse reuse, Collection<Map<String, Long>> counters) {
    /** Asks the nodes. */
    public static ReuseReport of(ClusterClient client, RunStatus run) {
        Reuse reuse = run.origin().booking().reuse();
        return new ReuseReport(
                reuse, reuse.isGranted() ? client.counters(run.id()).values() : List.of());
    }

    public static boolean isWanted(Reuse reuse) {
        return reuse.isGranted() || !reuse.whyNot().isEmpty();
    }

    public String text() {
        if (!reuse.isGranted()) {
            return "nothing is reused, since " + Table.printable(reuse.whyNot());
        } else if (!isCounted()) {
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
        return reuse.isGranted() && isCounted()
                ? json.put(Tally.REUSED, sum(Tally.REUSED))
                        .put(Tally.COMPUTED, sum(Tally.COMPUTED))
                        .put(Tally.RECHECKED, sum(Tally.RECHECKED))
                        .put("spared_seconds", sum(Tally.SPARED_MS) / 1e3)
                : json;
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
