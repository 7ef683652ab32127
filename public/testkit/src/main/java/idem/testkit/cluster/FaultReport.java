package idem.testkit.cluster;

import idem.testkit.simulation.Verdict;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/**
 * What the standard faults cost a run. Times are virtual.
 *
 * @param calmGapS the mean time between two results in a run without faults, or in the best ten seconds with them, if that lasted long enough to tell
 * @param nodes what each node sent in that run, by its number, and the leader's apart
 *
 */
public record FaultReport(Verdict verdict, double calmGapS, List<Cost> costs, List<Packets> nodes, Packets leader) {
    /**
     * One fault, and the ten seconds after it.
     *
     * @param verdictS when the last of its victims was suspected, or 0 if none was
     * @param verdicts how many entries suspected anybody
     * @param bystanders how many healthy nodes they suspected
     * @param stallS the longest wait for a result, less the usual one
     * @param lostS how much of the ten seconds the results that came in them fall short of
     * @param mostPeers the most nodes that any one was connected to at their end
     */
    public record Cost(
            String fault,
            int victims,
            double verdictS,
            int verdicts,
            int bystanders,
            double stallS,
            double lostS,
            long mostPeers) {}

    /** Writes a second, as {@link Traffic} divides them. */
    public record Packets(double all, double control, double health) {}

    public double meanLostS() {
        return costs.stream().mapToDouble(Cost::lostS).average().orElse(0);
    }

    /** Returns the figure of the node that is so far up the ranking, from 0 to 1. */
    public double quantile(ToDoubleFunction<Packets> kind, double rank) {
        return nodes.stream().mapToDouble(kind).sorted().toArray()[(int) (rank * (nodes.size() - 1))];
    }

    public String describe() {
        if (!Double.isFinite(calmGapS)) {
            return "The faults could not be timed: that takes a program which saves results steadily for over 20 virtual seconds.\n";
        }
        var text = new StringBuilder();
        var out = new Formatter(text, Locale.ROOT);
        out.format("%d nodes, with a result every %.3f s at best%n", nodes.size(), calmGapS);
        out.format(
                "%-22s %7s %9s %8s %10s %7s %6s %6s%n",
                "fault", "victims", "suspected", "verdicts", "bystanders", "stall", "lost", "peers");
        for (Cost cost : costs) {
            out.format(
                    "%-22s %7d %7.2f s %8d %10d %5.2f s %4.2f s %6d%n",
                    cost.fault,
                    cost.victims,
                    cost.verdictS,
                    cost.verdicts,
                    cost.bystanders,
                    cost.stallS,
                    cost.lostS,
                    cost.mostPeers);
        }
        out.format("A fault cost %.2f s on average.%n", meanLostS());
        out.format("%-22s %7s %7s %7s%n", "packets a second", "median", "most", "leader");
        describe(out, "all", Packets::all);
        describe(out, "control", Packets::control);
        describe(out, "of those, health", Packets::health);
        return text.toString();
    }

    private void describe(Formatter out, String name, ToDoubleFunction<Packets> kind) {
        out.format(
                "%-22s %7.1f %7.1f %7.1f%n", name, quantile(kind, 0.5), quantile(kind, 1), kind.applyAsDouble(leader));
    }
}
