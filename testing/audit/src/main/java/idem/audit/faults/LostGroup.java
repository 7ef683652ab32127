package idem.audit.faults;

import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.audit.record.Observation.Result;
import idem.audit.record.Promise;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.local.LocalNode;
import idem.cluster.node.DiskReader;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.DiskInventory;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Sha256;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Loses three of five voters while runs are going, one of them with its disk, and recovers: first without the other two,
 * and again once they are back. Whatever a client was told is saved must be there, if any disk at hand has its bytes.
 *
 * @param records of all that clients were told before
 */
record LostGroup(Site site, Copies copies, List<Logbook> records) {
    private static final int VOTERS_LOST = 3;

    private record Saved(long run, Result result) {}

    /** Returns the nodes that it has killed. */
    List<LocalNode> lose() throws IOException, InterruptedException {
        List<LocalNode> voters = site.client().status().voters().stream()
                .map(site.cluster()::nodeAt)
                .toList();
        List<LocalNode> lost = site.shuffled(voters).subList(0, VOTERS_LOST);
        site.logbook().add(new Observation.Fault(site.logbook().nowMs(), "lose-group"));
        site.injector().kill(lost);
        site.injector().wipe(lost.getFirst());
        return lost;
    }

    void recover(List<LocalNode> lost) throws IOException, InterruptedException {
        Set<Saved> saved = told();
        List<LocalNode> survivors = site.others(lost);
        Set<Saved> surviving = new HashSet<>();
        for (Saved each : saved) {
            if (Copies.count(each.result().sha256(), survivors) > 0) {
                surviving.add(each);
            }
        }
        require(saved, onDisks(site.cluster().nodes()), "the data folders");
        require(surviving, recovered(), "the first recovery");
        site.injector().restart(lost);
        site.awaitWhole();
        require(saved, recovered(), "the second recovery");
        copies.awaitRepair();
    }

    private Set<Saved> told() {
        return records.stream()
                .flatMap(record -> record.all(Observation.Listed.class).stream())
                .flatMap(listed -> listed.results().stream().map(result -> new Saved(listed.run(), result)))
                .collect(Collectors.toSet());
    }

    private static Set<Saved> onDisks(List<LocalNode> nodes) throws IOException {
        DiskInventory findings = new DiskInventory();
        for (LocalNode node : nodes) {
            findings.add(node.index(), new DiskReader(node.data()).contents());
        }
        return findings.runs().stream()
                .flatMap(run -> run.listing().results().stream()
                        .filter(result -> !result.isMissing())
                        .map(result -> new Saved(run.listing().number(), new Result(result.name(), result.sha256()))))
                .collect(Collectors.toSet());
    }

    /** Recovers, and returns all that can then be fetched. */
    private Set<Saved> recovered() throws IOException, InterruptedException {
        try (Recovery recovery = Recovery.survey(site.cluster().config(), List.of())) {
            var _ = recovery.carryOut(0);
        }
        Set<Saved> fetched = new HashSet<>();
        try (ClusterClient client = ClusterClient.connect(site.cluster().config(), Site.TIME_TO_HEAL)) {
            client.leaveDoubtsToCaller();
            for (RunStatus run : client.status().runs()) {
                for (SavedResult result : client.results(run.id())) {
                    if (!result.isMissing()) {
                        fetched.add(fetch(client, run.id(), result));
                    }
                }
            }
        }
        requireRight(fetched);
        return fetched;
    }

    private static Saved fetch(ClusterClient client, long run, SavedResult result) throws IOException {
        try {
            return new Saved(run, new Result(result.name(), Sha256.of(client.fetch(result))));
        } catch (ClusterException e) {
            throw new IOException(result.name() + " of run " + run + " could not be fetched: " + e.getMessage(), e);
        }
    }

    /** A recovery also brings results that no client was told of, and those too must be the reference's. */
    private void requireRight(Set<Saved> fetched) {
        Map<String, Map<String, String>> byLabel = new HashMap<>();
        Map<Long, Map<String, String>> byRun = new HashMap<>();
        for (Logbook record : records) {
            record.all(Observation.Expected.class).forEach(each -> byLabel.put(each.label(), each.sha256ByName()));
            record.all(Observation.Accepted.class)
                    .forEach(each -> byRun.put(each.run(), byLabel.getOrDefault(each.label(), Map.of())));
        }
        for (Saved each : fetched) {
            Map<String, String> expected = byRun.get(each.run());
            if (expected != null
                    && !each.result().sha256().equals(expected.get(each.result().name()))) {
                site.logbook().breach(Promise.SAME_BYTES, each + " was recovered, but is not the reference's");
            }
        }
    }

    private void require(Set<Saved> wanted, Set<Saved> found, String where) {
        site.logbook().add(new Observation.Salvaged(site.logbook().nowMs(), where, wanted.size(), found.size()));
        wanted.stream()
                .filter(each -> !found.contains(each))
                .forEach(each -> site.logbook().breach(Promise.SAVED_STAYS, each + " is missing from " + where));
    }
}
