package idem.cluster.index;

import idem.cluster.ledger.IndexOutline;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.IndexUpdate.Position;
import idem.cluster.ledger.IndexedRun;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How much of each run has come from a leader without a gap. A run is <em>quiet</em> once all of it has, and the disk knows nothing
 * more of it. Quiet runs are compared with the ledger only by their digests. It is thread-safe.
 */
final class Positions {
    private final Map<String, IndexedRun> byRun = new HashMap<>();
    private final Set<String> unquiet = new HashSet<>();
    private final long[] digests = new long[IndexedRun.GROUPS];
    private long lastRun;

    synchronized boolean isEmpty() {
        return byRun.isEmpty();
    }

    /** An update that follows a damaged one does not count towards the position, so the leader sends both again. */
    synchronized void advance(IndexUpdate update) {
        String identity = update.listing().identity();
        IndexedRun known = byRun.getOrDefault(identity, IndexedRun.NONE);
        boolean afresh = update.from().equals(Position.START) && !update.to().equals(Position.START);
        if (afresh || update.from().equals(known.position())) {
            put(identity, new IndexedRun(update.to(), known.holdChange()));
        }
        if (!update.to().equals(Position.START)) {
            lastRun = Math.max(lastRun, update.listing().number());
        }
    }

    /** Must follow each change to what is known of a run, or to its position. */
    synchronized void review(String identity, Knowledge run) {
        Position position = byRun.getOrDefault(identity, IndexedRun.NONE).position();
        put(identity, new IndexedRun(position, run.lifecycle().holdChangedAtMs()));
        if (position.stopped() && run.isOnlyTheEndAfter(position.results())) {
            unquiet.remove(identity);
        } else {
            unquiet.add(identity);
        }
    }

    synchronized void remove(String identity) {
        put(identity, IndexedRun.NONE);
        byRun.remove(identity);
        unquiet.remove(identity);
    }

    /** Has the leader send every run again. */
    synchronized void reset() {
        byRun.replaceAll((_, run) -> new IndexedRun(Position.START, run.holdChange()));
        unquiet.addAll(byRun.keySet());
        Arrays.fill(digests, 0);
    }

    /** Lists the runs that are not quiet, some others, and all those of some groups. */
    synchronized IndexOutline outline(Set<String> others, Set<Integer> groups) {
        Set<String> chosen = new HashSet<>(unquiet);
        chosen.addAll(others);
        if (!groups.isEmpty()) {
            byRun.keySet().stream()
                    .filter(identity -> groups.contains(IndexedRun.groupOf(identity)))
                    .forEach(chosen::add);
        }
        Map<String, IndexedRun> listed = new TreeMap<>();
        chosen.stream().filter(byRun::containsKey).forEach(identity -> listed.put(identity, byRun.get(identity)));
        return new IndexOutline(
                listed,
                groups,
                lastRun,
                Arrays.stream(digestsBeside(listed.keySet())).sum());
    }

    /** Finds the groups in which the runs that an outline has left out are not as the leader's digests say. */
    synchronized Set<Integer> groupsDifferingFrom(List<Long> leaders, IndexOutline outline) {
        long[] own = digestsBeside(outline.listed().keySet());
        return IntStream.range(0, leaders.size())
                .filter(group -> own[group] != leaders.get(group))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private long[] digestsBeside(Set<String> listed) {
        long[] rest = digests.clone();
        listed.forEach(identity -> rest[IndexedRun.groupOf(identity)] -=
                byRun.getOrDefault(identity, IndexedRun.NONE).digest(identity));
        return rest;
    }

    private void put(String identity, IndexedRun run) {
        IndexedRun old = byRun.getOrDefault(identity, IndexedRun.NONE);
        long change = run.equals(old) ? 0 : run.digest(identity) - old.digest(identity);
        byRun.put(identity, run);
        digests[IndexedRun.groupOf(identity)] += change;
    }
}
