package idem.cli.dashboard;

import idem.cluster.client.ClusterClient;
import idem.cluster.client.Inspection;
import idem.cluster.client.RunInspection;
import idem.cluster.protocol.RunStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Inspects a cluster at a steady pace, so that its load does not depend on how many pages and scrapers there are. */
public final class Lookout implements AutoCloseable {
    private static final int MOST_TIMELINES = 100;

    private final ClusterClient client;
    private final ConcurrentNavigableMap<Long, Timeline> timelines = new ConcurrentSkipListMap<>();
    private final Map<Long, String> identities = new HashMap<>();
    private final Thread thread;
    private volatile Sight sight;

    /**
     * The last inspection that succeeded.
     *
     * @param error why a later one failed, or empty
     */
    public record Sight(Inspection inspection, long atMs, String error) {}

    /** Takes a first look, which may throw, and then carries on in the background. */
    public Lookout(ClusterClient client, Duration interval) {
        this.client = client;
        sight = look();
        thread = Thread.startVirtualThread(() -> watch(interval));
    }

    public Sight sight() {
        return sight;
    }

    public List<Timeline.Point> timeline(long run) {
        return timelines.getOrDefault(run, new Timeline()).points();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void watch(Duration interval) {
        while (true) {
            try {
                Thread.sleep(interval);
                sight = look();
            } catch (RuntimeException | OutOfMemoryError e) {
                // Whatever went wrong, an old sight must not pass for a current one.
                sight = new Sight(sight.inspection(), sight.atMs(), String.valueOf(e.getMessage()));
            } catch (InterruptedException closed) {
                return;
            }
        }
    }

    private Sight look() {
        // The counts come from the leader, before any slow node is waited for.
        long atMs = System.currentTimeMillis();
        Inspection inspection = client.inspect(_ -> true);
        for (RunStatus run : inspection.status().runs()) {
            // After a restore from a backup, a number may be another run's.
            if (!run.identity().equals(identities.put(run.id(), run.identity()))) {
                timelines.remove(run.id());
            }
        }
        for (RunInspection run : inspection.runs()) {
            timelines.computeIfAbsent(run.status().id(), _ -> new Timeline()).add(Timeline.Point.of(atMs, run));
        }
        while (timelines.size() > MOST_TIMELINES) {
            timelines.pollFirstEntry();
        }
        return new Sight(inspection, atMs, "");
    }
}
