package idem.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toMap;

import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.audit.record.Observation.Breach;
import idem.audit.record.Observation.Counted;
import idem.audit.record.Observation.Fault;
import idem.audit.record.Observation.Listed;
import java.io.PrintStream;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Says how much an audit saw, since a record with nothing in it breaks no promise. */
final class Summary {
    private static final int MOST_BREACHES_SHOWN = 30;

    /** A customer asks after its run about three times a second. */
    private static final long RECENT_MS = 1_000;

    private Summary() {}

    static void print(Logbook logbook, List<Breach> breaches, PrintStream out) {
        List<Listed> listings = logbook.all(Listed.class);
        Collection<Listed> runs = listings.stream()
                .collect(toMap(Listed::run, each -> each, (_, later) -> later))
                .values();
        Map<String, Long> faults =
                logbook.all(Fault.class).stream().collect(groupingBy(Fault::kind, TreeMap::new, counting()));
        if (!faults.isEmpty()) {
            out.println("faults: " + logbook.all(Fault.class).size() + " " + faults);
        }
        out.println("runs: " + runs.size() + " "
                + runs.stream().collect(groupingBy(Listed::phase, TreeMap::new, counting()))
                + ", of " + logbook.all(Observation.Offered.class).size() + " offered; "
                + runs.stream().filter(run -> run.recoveries() > 0).count() + " of them made "
                + runs.stream().mapToInt(Listed::recoveries).sum() + " recoveries");
        out.println("runs seen on one node: "
                + logbook.all(Observation.Gathered.class).stream()
                        .map(Observation.Gathered::run)
                        .distinct()
                        .count()
                + ", faults aimed at such a node: "
                + logbook.all(Observation.Aimed.class).size());
        out.println("runs seen lined up: "
                + logbook.all(Observation.LinedUp.class).stream()
                        .map(Observation.LinedUp::run)
                        .distinct()
                        .count());
        printExposure(logbook, out);
        out.println("faults that struck as a shard moved: "
                + logbook.all(Observation.Moved.class).size() + ", traces checked: "
                + logbook.all(Observation.Traced.class).size());
        logbook.all(Observation.Salvaged.class)
                .forEach(each -> out.println(
                        "results in " + each.where() + ": " + each.found() + ", of which required: " + each.wanted()));
        out.println("results saved: "
                + runs.stream().mapToInt(run -> run.results().size()).sum() + ", listings: " + listings.size()
                + ", fetches: " + logbook.all(Observation.Fetched.class).size());
        breaches.stream()
                .limit(MOST_BREACHES_SHOWN)
                .forEach(breach ->
                        out.println("! " + breach.promise() + " at " + breach.atMs() + " ms: " + breach.what()));
        out.println(breaches.isEmpty() ? "every promise held" : "breaches: " + breaches.size());
    }

    private static void printExposure(Logbook logbook, PrintStream out) {
        List<Observation.Spread> sightings = logbook.all(Observation.Spread.class);
        List<Fault> telling = logbook.all(Fault.class).stream()
                .filter(fault -> sightings.stream()
                        .anyMatch(seen -> seen.atMs() <= fault.atMs() && fault.atMs() - seen.atMs() < RECENT_MS))
                .toList();
        out.println("faults that began while a run was spread: " + telling.size() + ", of which cuts: "
                + telling.stream().filter(fault -> fault.kind().contains("cut")).count());
        Collection<Counted> counts = logbook.all(Counted.class).stream()
                .collect(toMap(
                        each -> List.of(each.run(), each.node(), each.counter()), each -> each, (_, later) -> later))
                .values();
        if (!counts.isEmpty()) {
            out.println("nodes counted at least: "
                    + counts.stream().collect(groupingBy(Counted::counter, TreeMap::new, summingLong(Counted::count))));
        }
    }
}
