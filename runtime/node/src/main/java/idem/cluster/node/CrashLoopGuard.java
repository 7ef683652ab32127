package idem.cluster.node;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Keeps a run from restarting a node for ever. On a heap that is full the {@link MemoryGuard} may never get its verdict
 * out, so the node leaves a note for its next life: the id of the run that was on its cores, negated if the last note
 * named it too. Once is not enough to fail a run, which may have been a bystander, or may fit when it is placed anew.
 */
final class CrashLoopGuard {
    private static final long NOBODY = 0;

    private record Hosted(long id, RunWorkers workers) {}

    private final long lastNote;
    private volatile Hosted[] hosted = {};

    CrashLoopGuard(long lastNote) {
        this.lastNote = lastNote;
    }

    synchronized void add(long run, RunWorkers workers) {
        hosted = Stream.concat(Arrays.stream(hosted), Stream.of(new Hosted(run, workers)))
                .toArray(Hosted[]::new);
    }

    synchronized void remove(long run) {
        hosted = Arrays.stream(hosted).filter(other -> other.id() != run).toArray(Hosted[]::new);
    }

    boolean hasFilledTheHeapTwice(long run) {
        return lastNote == -run;
    }

    /** The guard has asked every run to rest by now. It allocates nothing. */
    long noteForNextLife() {
        long suspect = NOBODY;
        for (Hosted run : hosted) {
            if (!run.workers().isResting()) {
                if (suspect != NOBODY) {
                    return NOBODY;
                }
                suspect = run.id();
            }
        }
        return suspect == Math.abs(lastNote) ? -suspect : suspect;
    }
}
