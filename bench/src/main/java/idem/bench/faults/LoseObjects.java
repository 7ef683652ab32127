package idem.bench.faults;

import idem.cluster.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Once a given result is saved, kills the nodes that run some objects, disks and all, for the rest of the run.
 *
 * @param commitAge if set, the kill waits until the latest commit is just this old. A commit that is followed sooner by
 *     another doesn't count, so an age near the usual gap between commits picks out the worst moments.
 */
public record LoseObjects(
        List<String> objects, String afterResult, @Nullable Duration commitAge) implements Schedule {
    private static final Duration POLL = Duration.ofMillis(10);

    public LoseObjects(List<String> objects, String afterResult) {
        this(objects, afterResult, null);
    }

    @Override
    public void play(Saboteur saboteur) throws IOException, InterruptedException {
        // A wrong name shows at once, and the layout is at hand when the moment comes.
        objects.forEach(saboteur::running);
        if (saboteur.history().awaitSaved(afterResult::equals) && (commitAge == null || await(commitAge, saboteur))) {
            List<LocalNode> victims = objects.stream()
                    .flatMap(object -> saboteur.running(object).stream())
                    .distinct()
                    .toList();
            saboteur.strike(Fault.WIPE, "the node of " + String.join(" and ", objects), victims, Duration.ofDays(1));
        }
    }

    /** Waits for a new commit, and then until it is of this age. Returns false if the run ends first. */
    private static boolean await(Duration age, Saboteur saboteur) throws InterruptedException {
        long first = saboteur.committedEpoch();
        long latest = first;
        long committedNs = 0;
        while (latest == first || System.nanoTime() - committedNs < age.toNanos()) {
            if (!saboteur.sleep(POLL)) {
                return false;
            }
            long epoch = saboteur.committedEpoch();
            if (epoch > latest) {
                latest = epoch;
                committedNs = System.nanoTime();
            }
        }
        return true;
    }
}
