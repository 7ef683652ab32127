package idem.audit.record;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import idem.audit.record.Observation.Accepted;
import idem.audit.record.Observation.Breach;
import idem.audit.record.Observation.Calm;
import idem.audit.record.Observation.CancelAsked;
import idem.audit.record.Observation.Cancelled;
import idem.audit.record.Observation.Doom;
import idem.audit.record.Observation.End;
import idem.audit.record.Observation.Ended;
import idem.audit.record.Observation.Expected;
import idem.audit.record.Observation.Fetched;
import idem.audit.record.Observation.Listed;
import idem.audit.record.Observation.Offered;
import idem.audit.record.Observation.Result;
import idem.audit.record.Observation.Roll;
import idem.audit.record.Observation.Withheld;
import idem.engine.run.Phase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks a finished record against each {@link Promise}. It knows nothing of the cluster but what clients were told. */
public final class Checker {
    private final List<Observation> record;
    private final long calmMs;
    private final List<Breach> breaches;

    private Checker(List<Observation> record) {
        this.record = record;
        this.calmMs = only(Calm.class, record).getLast().atMs();
        this.breaches = new ArrayList<>(only(Breach.class, record));
    }

    public static List<Breach> check(List<Observation> record) {
        Checker checker = new Checker(record);
        Map<String, Expected> expected =
                only(Expected.class, record).stream().collect(toMap(Expected::label, each -> each));
        Map<Long, List<Listed>> listings = only(Listed.class, record).stream().collect(groupingBy(Listed::run));
        checker.runs().forEach((run, label) -> {
            Expected reference = expected.get(label);
            if (reference != null) {
                checker.checkRun(run, reference, listings.getOrDefault(run, List.of()));
            }
        });
        for (Withheld withheld : only(Withheld.class, record)) {
            checker.breach(
                    withheld.atMs(), Promise.SAVED_STAYS, withheld.run(), withheld.name() + ": " + withheld.why());
        }
        return checker.breaches.stream().distinct().toList();
    }

    static <T extends Observation> List<T> only(Class<T> kind, List<Observation> record) {
        return record.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** Returns each run's label, having checked that a submission makes one run at most, which is never forgotten. */
    private Map<Long, String> runs() {
        List<Accepted> accepted = only(Accepted.class, record);
        Map<Long, String> labels = new TreeMap<>();
        accepted.forEach(each -> name(labels, each.run(), each.label()));
        for (Roll roll : only(Roll.class, record)) {
            roll.labels().forEach((run, label) -> name(labels, run, label));
            accepted.stream()
                    .filter(each ->
                            each.atMs() < roll.askedMs() && !roll.labels().containsKey(each.run()))
                    .forEach(each -> breach(each.atMs(), Promise.SAVED_STAYS, each.run(), "was forgotten"));
        }
        Set<String> offered =
                only(Offered.class, record).stream().map(Offered::label).collect(toSet());
        Map<String, Long> runs = new HashMap<>();
        labels.forEach((run, label) -> {
            if (runs.put(label, run) != null && offered.contains(label)) {
                breach(calmMs, Promise.EXACTLY_ONCE, run, "is a second run of the submission " + label);
            }
        });
        return labels;
    }

    private void name(Map<Long, String> labels, long run, String label) {
        String other = labels.putIfAbsent(run, label);
        if (other != null && !other.equals(label)) {
            breach(calmMs, Promise.SAVED_STAYS, run, "has been both " + other + " and " + label);
        }
    }

    private void checkRun(long run, Expected expected, List<Listed> listings) {
        List<Fetched> fetches = only(Fetched.class, record).stream()
                .filter(each -> each.run() == run)
                .toList();
        fetches.forEach(fetched -> checkBytes(fetched.atMs(), run, fetched.result(), expected));
        checkOrder(run, listings);
        Listed last =
                listings.stream().max(Comparator.comparingLong(Listed::askedMs)).orElse(null);
        if (last == null || last.askedMs() < calmMs) {
            breach(calmMs, Promise.CARRIES_ON, run, "could not be read once all was calm");
            return;
        }
        listings.stream()
                .flatMap(listed -> listed.results().stream())
                .distinct()
                .forEach(result -> checkBytes(calmMs, run, result, expected));
        Set<Result> reread = fetches.stream()
                .filter(each -> each.atMs() >= calmMs)
                .map(Fetched::result)
                .collect(toSet());
        if (!reread.containsAll(last.results())) {
            breach(calmMs, Promise.SAVED_STAYS, run, "has results that could not be fetched once all was calm");
        }
        if (Set.copyOf(last.results()).size() < last.results().size()) {
            breach(calmMs, Promise.EXACTLY_ONCE, run, "lists a result twice");
        }
        checkEnd(last, expected, listings);
    }

    private void checkBytes(long atMs, long run, Result result, Expected expected) {
        if (!result.sha256().equals(expected.sha256ByName().get(result.name()))) {
            breach(atMs, Promise.SAME_BYTES, run, result.name() + " is not what the reference published");
        }
    }

    /** Of any two answers one extends the other, and an answer extends all that were given before it was asked for. */
    private void checkOrder(long run, List<Listed> listings) {
        for (Listed later : listings) {
            for (Listed other : listings) {
                boolean before = other.answeredMs() < later.askedMs();
                int size = other.results().size();
                boolean extended = size <= later.results().size()
                        && later.results().subList(0, size).equals(other.results());
                if (!extended && (before || size <= later.results().size())) {
                    breach(later.askedMs(), Promise.SAVED_STAYS, run, "lacks results that another answer listed");
                }
                if (before
                        && other.phase() != Phase.RUNNING
                        && (later.phase() != other.phase() || later.results().size() > size)) {
                    breach(later.askedMs(), Promise.STOPPED_STAYS, run, "changed after it was " + other.phase());
                }
            }
        }
        for (Cancelled cancelled : only(Cancelled.class, record)) {
            if (cancelled.run() == run
                    && listings.stream()
                            .anyMatch(each -> each.askedMs() > cancelled.atMs() && each.phase() == Phase.RUNNING)) {
                breach(cancelled.atMs(), Promise.STOPPED_STAYS, run, "ran on after it was cancelled");
            }
        }
    }

    private void checkEnd(Listed last, Expected expected, List<Listed> listings) {
        long run = last.run();
        switch (last.phase()) {
            case RUNNING, QUEUED -> breach(calmMs, Promise.CARRIES_ON, run, "did not end, though all faults had");
            case CANCELLED -> {
                if (only(CancelAsked.class, record).stream().noneMatch(asked -> asked.run() == run)) {
                    breach(calmMs, Promise.STOPPED_STAYS, run, "was cancelled, though nobody asked");
                }
            }
            case FAILED -> {
                if (!last.error().contains("lost") || !isDoomed(expected.label(), listings)) {
                    breach(calmMs, Promise.FAILS_ONLY_IF_LOST, run, "failed: " + last.error());
                }
            }
            case FINISHED -> checkFinished(last, expected);
        }
    }

    private void checkFinished(Listed last, Expected expected) {
        long run = last.run();
        if (last.results().size() < expected.sha256ByName().size()) {
            breach(calmMs, Promise.SAME_BYTES, run, "finished without all of the reference's results");
        }
        List<Ended> ends = only(Ended.class, record).stream()
                .filter(each -> each.run() == run)
                .toList();
        if (ends.isEmpty()) {
            breach(calmMs, Promise.SAVED_STAYS, run, "finished, but its outcome could not be fetched");
        }
        for (Ended ended : ends) {
            End end = ended.end();
            if (!end.receipt().equals(expected.end().receipt())
                    || !end.requests().equals(expected.end().requests())) {
                breach(ended.atMs(), Promise.EXACTLY_ONCE, run, "served other requests than the reference: " + end);
            }
            if (!end.report().equals(expected.end().report())) {
                breach(ended.atMs(), Promise.SAME_BYTES, run, "ended unlike the reference: " + end.report());
            }
        }
    }

    /** Says whether the run was offered before a doom ended, and had not been seen to stop before it began. */
    private boolean isDoomed(String label, List<Listed> listings) {
        List<Offered> offers = only(Offered.class, record);
        return only(Doom.class, record).stream()
                .anyMatch(doom -> offers.stream()
                                .anyMatch(offer -> offer.label().equals(label) && offer.atMs() <= doom.untilMs())
                        && listings.stream()
                                .noneMatch(each -> each.phase() != Phase.RUNNING && each.answeredMs() < doom.fromMs()));
    }

    private void breach(long atMs, Promise promise, long run, String what) {
        breaches.add(new Breach(atMs, promise, "run " + run + " " + what));
    }
}
