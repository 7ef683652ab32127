package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.node.Recoveries;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.Recovery;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** Stops a cluster that has a history and a run under way, damages one kind of file, and starts it again. */
final class DamageTrial implements AutoCloseable {
    enum Damage {
        FLIPPED_BIT,
        CUT_SHORT,
        EMPTIED,
        DELETED
    }

    enum Extent {
        ON_THE_LEADER,
        ON_ALL
    }

    private static final String DURABLE_COPY = "/data/blobs/copies/HASH";

    private final Site site = new Site(3, this::watch);
    private final CountDownLatch checkpointed = new CountDownLatch(1);
    private final Map<String, String> saved;
    private final int leader;
    private volatile boolean holdsRuns;

    private DamageTrial() throws IOException, InterruptedException, ExecutionException {
        for (Stage stage : Stage.upTo(Stage.SNAPSHOT)) {
            stage.play(site);
        }
        Squares.run(site);
        // A new term closes a segment of the log, and the snapshot has done away with the earlier ones.
        Stage.ELECTION.play(site);
        Stage.CHANGE_OF_VOTERS.play(site);
        holdsRuns = true;
        Squares.submit(site);
        assertThat(checkpointed.await(Site.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
        leader = site.leader();
        saved = fetchAll(site.client);
        holdsRuns = false;
        site.cutPower();
    }

    static List<String> kindsOfFile() throws Exception {
        try (DamageTrial trial = new DamageTrial()) {
            return trial.site.disks.stream()
                    .flatMap(disk -> filesOn(disk).stream().map(disk::kindOf))
                    .distinct()
                    .toList();
        }
    }

    /** Says whether there was such a file, and throws if a saved result can't be had. */
    static boolean run(String kind, Damage damage, Extent extent) throws Exception {
        try (DamageTrial trial = new DamageTrial()) {
            Set<Path> damaged = new HashSet<>();
            trial.site.restorePower(true, () -> trial.inflict(kind, damage, extent, damaged));
            try {
                // Once every voter's copy of the history is damaged, only the disks' own indexes are left.
                trial.assertUnharmed(extent == Extent.ON_ALL && kind.matches(".*/(log_.*|snapshot.N)"));
            } catch (AssertionError | RuntimeException | IOException e) {
                throw new AssertionError("at " + trial.site.addresses + ": " + e, e);
            }
            return !damaged.isEmpty();
        }
    }

    @Override
    public void close() throws IOException {
        site.close();
    }

    /** Full disks keep the last run from ending, and so from deleting its checkpoints. */
    private int watch(FaultyDisk disk, Call call) {
        if (holdsRuns
                && call.kind() == Call.Kind.RENAME
                && disk.kindOf(call.path()).endsWith("HASH_N")) {
            site.disks.forEach(FaultyDisk::fill);
            checkpointed.countDown();
        }
        return 0;
    }

    private void inflict(String kind, Damage damage, Extent extent, Set<Path> damaged) throws IOException {
        Set<Path> spared = new HashSet<>();
        site.disks.forEach(FaultyDisk::free);
        for (FaultyDisk disk : extent == Extent.ON_ALL ? site.disks : List.of(site.disks.get(leader))) {
            disk.offline(() -> {
                for (Path file : filesOn(disk)) {
                    boolean isLastCopy =
                            extent == Extent.ON_ALL && kind.equals(DURABLE_COPY) && spared.add(file.getFileName());
                    if (disk.kindOf(file).equals(kind) && !isLastCopy) {
                        inflict(damage, file);
                        damaged.add(file);
                    }
                }
            });
        }
    }

    private static void inflict(Damage damage, Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int written = bytes.length;
        while (written > 0 && bytes[written - 1] == 0) {
            written--;
        }
        switch (damage) {
            case FLIPPED_BIT -> {
                byte[] flipped = Arrays.copyOf(bytes, Math.max(1, bytes.length));
                flipped[written / 2] ^= 1;
                Files.write(file, flipped);
            }
            case CUT_SHORT -> Files.write(file, Arrays.copyOf(bytes, written / 2));
            case EMPTIED -> Files.write(file, new byte[0]);
            case DELETED -> Files.delete(file);
        }
    }

    private void assertUnharmed(boolean needsRecovery) throws IOException, InterruptedException {
        if (needsRecovery) {
            site.awaitListening();
            try (Recovery recovery = Recoveries.survey(site.config, site.addresses)) {
                recovery.carryOut(0);
            }
        } else {
            site.awaitSettled();
            Squares.run(site);
            Squares.assertAllSaved(site);
        }
        try (ClusterClient client = ClusterClient.connect(site.config, Site.PATIENCE)) {
            assertThat(fetchAll(client)).containsAllEntriesOf(saved);
        }
    }

    private static Map<String, String> fetchAll(ClusterClient client) {
        Map<String, String> results = new TreeMap<>();
        for (RunStatus run : client.status().runs()) {
            for (SavedResult result : client.results(run.id())) {
                results.put(run.id() + "/" + result.name(), new String(client.fetch(result), StandardCharsets.UTF_8));
            }
        }
        return results;
    }

    private static List<Path> filesOn(FaultyDisk disk) {
        return Platter.walk(disk.root()).stream().filter(Files::isRegularFile).toList();
    }
}
