package idem.cluster.upgrade;

import idem.cluster.access.Change;
import idem.cluster.ledger.Lifecycle;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.DiskContents;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The releases that version 0.2.0 made. Its tombstones name none, so a stale disk's hold would pass for one that a deletion had not
 * known of. They are read from its log of changes instead. See journal/bugs/hold-released-before-the-upgrade-revives-a-run.md.
 */
public final class OldReleases {
    /** The last format whose indexes may lack them. */
    public static final int LAST_FORMAT = 8;

    private static final Pattern ACTION =
            Pattern.compile("(?:hold|release) run (?<run>\\S+)(?: \\((?<reason>.*)\\))?", Pattern.DOTALL);

    private final Map<String, Set<String>> reasonsByRun = new HashMap<>();
    private final Map<String, Change> latestByRun = new HashMap<>();

    public OldReleases(List<Change> log) {
        for (Change change : Change.latestOfEach(log)) {
            Matcher action = ACTION.matcher(change.action());
            if (action.matches() && !change.outcome().startsWith("refused")) {
                latestByRun.put(action.group("run"), change);
                if (action.group("reason") != null) {
                    reasonsByRun
                            .computeIfAbsent(action.group("run"), _ -> new HashSet<>())
                            .add(action.group("reason"));
                }
            }
        }
    }

    public boolean isEmpty() {
        return reasonsByRun.isEmpty();
    }

    /** Adds them to the tombstones of the disk that has the log. */
    public Tombstones addedTo(DiskContents disk) {
        Tombstones all = disk.tombstones();
        Map<String, Lifecycle> records = disk.runs().stream()
                .filter(run -> !disk.tombstones().cover(run))
                .collect(Collectors.toMap(RunListing::identity, RunListing::lifecycle));
        for (Map.Entry<String, Change> latest : latestByRun.entrySet()) {
            String run = latest.getKey();
            Lifecycle record = records.get(run);
            // A record may come from an entry that was never committed, and one that is missing may only have been
            // lost.
            boolean isSure = latest.getValue().outcome().equals("done")
                    && (record != null
                            || (latest.getValue().action().startsWith("release")
                                    && all.numbers().count() > 0));
            long upToMs = record == null ? latest.getValue().atMs() : record.holdChangedAtMs() - 1;
            if (isSure && upToMs > 0 && all.holds().placedOn(run).isEmpty()) {
                for (String reason : reasonsByRun.getOrDefault(run, Set.of())) {
                    all = all.releasingUnnamed(run, reason, upToMs);
                }
            }
        }
        return all;
    }
}
