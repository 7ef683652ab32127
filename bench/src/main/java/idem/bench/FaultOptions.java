package idem.bench;

import idem.bench.faults.LoseObjects;
import idem.bench.faults.Schedule;
import idem.bench.faults.SickNodes;
import idem.bench.faults.StandardFaults;
import idem.bench.jobs.Job;
import idem.cluster.local.NodeOptions;
import idem.cluster.transport.Faults;
import idem.testkit.simulation.SickMachines;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that choose a schedule of faults. */
final class FaultOptions {
    enum Kind {
        NONE,
        STANDARD
    }

    @Option(names = "--faults", paramLabel = "KIND", description = "none or standard (default: none).")
    private Kind kind = Kind.NONE;

    @Option(names = "--sick", description = "Make some nodes very slow from before they start, and others in turn.")
    private boolean sick;

    @Option(names = "--fault-seed", paramLabel = "SEED", description = "Draw the faults from this, not from --seed.")
    private @Nullable Long faultSeed;

    @ArgGroup(exclusive = false)
    private @Nullable Loss loss;

    static final class Loss {
        @Option(
                names = "--lose",
                required = true,
                split = ",",
                paramLabel = "OBJECT",
                description = "Kill the nodes that run these objects, and wipe their disks.")
        private List<String> objects = List.of();

        @Option(names = "--after", required = true, paramLabel = "RESULT", description = "Do so once this is saved.")
        private String result = "";

        @Option(
                names = "--commit-age",
                paramLabel = "MS",
                description = "But first wait for a later commit that gets this old before the next.")
        private @Nullable Long commitAgeMs;

        Schedule schedule() {
            return new LoseObjects(objects, result, commitAgeMs == null ? null : Duration.ofMillis(commitAgeMs));
        }
    }

    boolean areStandard() {
        return kind == Kind.STANDARD;
    }

    Schedule schedule(Job job, long seed) {
        if (loss != null && kind != Kind.NONE) {
            throw new IllegalArgumentException("--lose is a schedule of its own; leave out --faults");
        }
        return switch (kind) {
            case NONE -> loss == null ? Schedule.NONE : loss.schedule();
            case STANDARD -> new StandardFaults(job, seedFor(seed));
        };
    }

    SickNodes sickAmong(int nodes, long seed) {
        return sick ? SickNodes.of(new SickMachines(nodes, seedFor(seed))) : SickNodes.none();
    }

    private long seedFor(long inputSeed) {
        return faultSeed == null ? inputSeed : faultSeed;
    }

    /** Adds what the faults need to the nodes' options. A delay that was asked for stands. */
    NodeOptions allowedIn(NodeOptions options) {
        if (options.faults() != null || (kind == Kind.NONE && loss == null)) {
            return options;
        }
        return options.withFaults(kind == Kind.NONE ? Faults.NONE : StandardFaults.LINKS);
    }
}
