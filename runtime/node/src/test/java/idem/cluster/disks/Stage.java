package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.protocol.Leader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The life of a cluster, in which its nodes come to write and read every kind of file. */
enum Stage {
    FOUNDING,
    RUN,
    ELECTION,
    CHANGE_OF_VOTERS,
    SNAPSHOT,
    CATCHING_UP,
    /** Only its reads are swept. It writes as the others do. */
    RESTART;

    /** Enough for a snapshot, after which the log is trimmed. */
    private static final int PADDING_ENTRIES = 1100;

    static List<Stage> upTo(Stage last) {
        return List.of(values()).subList(0, last.ordinal() + 1);
    }

    void play(Site site) throws IOException, InterruptedException, ExecutionException {
        switch (this) {
            case FOUNDING -> site.found();
            case RUN -> Squares.run(site);
            case ELECTION -> {
                site.awaitSettled();
                Leader old = site.status().leader();
                site.stop(site.addresses.indexOf(old.address()));
                if (site.founders() == 1) {
                    site.start(0);
                }
                site.await(status -> status.leader().term() > old.term());
            }
            case CHANGE_OF_VOTERS -> {
                for (int node = 0; node <= site.founders(); node++) {
                    site.start(node);
                }
                site.awaitSettled();
            }
            case SNAPSHOT -> padUntilSnapshot(site);
            case CATCHING_UP -> {
                site.awaitSettled();
                int follower = (site.leader() + 1) % site.addresses.size();
                int life = site.lifeOf(follower, site.status());
                site.stop(follower);
                site.start(follower);
                site.await(status -> site.lifeOf(follower, status) > life);
                site.awaitSettled();
            }
            case RESTART -> {
                site.cutPower();
                site.restorePower(false, () -> {});
                site.awaitSettled();
            }
        }
    }

    /** Cancelling a run that has stopped, or never was, logs an entry, and changes nothing. Equal cancels that come together share one. */
    private static void padUntilSnapshot(Site site) throws InterruptedException, ExecutionException {
        List<Callable<Void>> entries = new ArrayList<>();
        while (entries.size() < PADDING_ENTRIES) {
            long absent = 1_000_000L + entries.size();
            entries.add(() -> {
                assertThatThrownBy(() -> site.client.cancel(absent)).hasMessageContaining("there is no run " + absent);
                return null;
            });
        }
        try (ExecutorService clients = Executors.newFixedThreadPool(64)) {
            for (Future<Void> entry : clients.invokeAll(entries)) {
                entry.get();
            }
        }
        // A snapshot that failed is tried again at the next entry.
        site.await(_ -> {
            site.client.cancel(1);
            return site.disks.stream()
                    .flatMap(disk -> Platter.walk(disk.root()).stream())
                    .anyMatch(file -> file.toString().endsWith(".md5"));
        });
        site.awaitSettled();
    }
}
