package idem.bench.faults;

import idem.cluster.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Once a given result is saved, kills the nodes that run some objects, disks and all, for the rest of the run. */
public record LoseObjects(List<String> objects, String afterResult) implements Schedule {
    @Override
    public void play(Saboteur saboteur) throws IOException, InterruptedException {
        // A wrong name shows at once, and the layout is at hand when the moment comes.
        objects.forEach(saboteur::running);
        if (saboteur.history().awaitSaved(afterResult::equals)) {
            List<LocalNode> victims = objects.stream()
                    .flatMap(object -> saboteur.running(object).stream())
                    .distinct()
                    .toList();
            saboteur.strike(Fault.WIPE, "the node of " + String.join(" and ", objects), victims, Duration.ofDays(1));
        }
    }
}
