package idem.bench;

import idem.bench.faults.SickNodes;
import idem.bench.history.Event;
import idem.bench.history.History;
import idem.bench.history.Waits;
import idem.bench.trial.Cost;
import idem.bench.trial.Report;
import idem.engine.frames.StackCheck;
import idem.testkit.simulation.Pace;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** A trial's report, in lines for people and then one for scripts. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
record Printout(Report report) {
    /** Prints each fault with the longest wait after it, and with its stall if the wait without faults is known. */
    void faults(@Nullable Double usualWaitSeconds) {
        Waits waits = new Waits(report.history());
        for (History.Entry entry : report.history().entries()) {
            if (entry.event() instanceof Event.Struck(String fault)) {
                double wait = waits.longestAfter(entry.seconds());
                String stall = usualWaitSeconds == null ? "" : format(", stall %5.2f s", wait - usualWaitSeconds);
                String effect = wait == 0 ? "no later result" : format("longest wait %5.2f s%s", wait, stall);
                line("at %6.2f s: %s: %s", entry.seconds(), effect, fault);
            } else if (entry.event() instanceof Event.Unanswered(String why)) {
                line("at %6.2f s: a client gave up: %s", entry.seconds(), why);
            }
        }
    }

    void counters() {
        report.counters().forEach((node, counts) -> line("node %d: %s", node, counts));
    }

    /** A node that was restarted counts from then. */
    void stackWalks() {
        line(
                "stack walks: %d needless, and %d that found a frame in the way",
                total(StackCheck.NEEDLESS_WALKS), total(StackCheck.BARRED_WALKS));
    }

    /** Prints how fast each sick node really was, which is more than was meant if the harness was itself short of cores. */
    void sickness() {
        for (SickNodes.Suffered sick : report.sick()) {
            line(
                    "node %d was sick for %.0f s, and then used %.3f of a core; it used %.1f core-seconds in the run",
                    sick.node(),
                    sick.sickS(),
                    sick.usedS() / sick.sickS(),
                    report.cost().nodeCoreSeconds()[sick.node()]);
        }
    }

    Pace pace() {
        return Pace.of(secondsOf(Event.Saved.class), secondsOf(Event.Ended.class)[0]);
    }

    void details() {
        History history = report.history();
        line("from the client's launch: accepted %.2f s, %s", secondsOf(Event.Accepted.class)[0], pace().describe());
        line(
                "results %d, read back %d times; epochs %d, recoveries %d, shards rolled back %d; usual wait %.3f s",
                history.all(Event.Saved.class).size(),
                history.all(Event.Read.class).size(),
                report.status().committedEpoch(),
                report.status().recoveries(),
                report.status().rollbacks(),
                new Waits(history).median());
        Cost cost = report.cost();
        DoubleSummaryStatistics cores = Arrays.stream(cost.nodeCoreSeconds()).summaryStatistics();
        LongSummaryStatistics peaks = Arrays.stream(cost.nodePeakMiB()).summaryStatistics();
        line(
                "a node's core-seconds: least %.1f, mean %.1f, most %.1f; its mean peak %.0f MiB; the client %.1f and %d MiB",
                cores.getMin(),
                cores.getAverage(),
                cores.getMax(),
                peaks.getAverage(),
                cost.clientCoreSeconds(),
                cost.clientPeakMiB());
    }

    static void figures(double seconds, double coreSeconds, long peakMiB) {
        line("seconds=%.2f core_seconds=%.1f peak_mib=%d", seconds, coreSeconds, peakMiB);
    }

    static void line(String format, Object... values) {
        System.out.println(format(format, values));
    }

    static String format(String format, Object... values) {
        return String.format(Locale.ROOT, format, values);
    }

    private long total(String counter) {
        return report.counters().values().stream()
                .mapToLong(counts -> counts.getOrDefault(counter, 0L))
                .sum();
    }

    private double[] secondsOf(Class<? extends Event> kind) {
        return report.history().entries().stream()
                .filter(entry -> kind.isInstance(entry.event()))
                .mapToDouble(History.Entry::seconds)
                .toArray();
    }
}
