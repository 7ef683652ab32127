package idem.cluster.node;

import idem.engine.host.MemoryHistory;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps runs from restarting a node for ever. On a heap that is full the {@link MemoryGuard} may never get its verdict out, so
 * the node leaves each run's {@link MemoryHistory} for its next life, whose hosts tell the coordinators.
 *
 * <p>The note has a run's tag, {@code x}, its count of restarts, {@code s} if its tasks must run in turn, and a comma, for each such run.
 */
final class CrashLoopGuard {
    static final int MOST_NOTE_CHARS = 4096;
    private static final int MOST_CHARS_PER_RUN = 40;
    private static final Pattern NOTED = Pattern.compile("(-?\\d+)x(\\d+)(s?),");

    /** If no run is on the cores, those are suspected that have ever allocated this part of the heap. */
    private static final int NOTABLE_DIVISOR = 8;

    /** One attempt at a run. */
    private static final class Attempt {
        final long tag;
        final MemoryHistory history;
        volatile @Nullable RunWorkers workers;

        Attempt(long tag, MemoryHistory history) {
            this.tag = tag;
            this.history = history;
        }
    }

    private final StringBuilder note = new StringBuilder(MOST_NOTE_CHARS);
    private volatile Attempt[] attempts;
    private Map<Long, Long> tagsByRun = Map.of();

    CrashLoopGuard(String lastNote) {
        attempts = NOTED.matcher(lastNote)
                .results()
                .map(run -> new Attempt(
                        Long.parseLong(run.group(1)),
                        new MemoryHistory(
                                Integer.parseInt(run.group(2)), !run.group(3).isEmpty())))
                .toArray(Attempt[]::new);
        // Linking a call allocates, so each is made once now.
        write(new Attempt(0, new MemoryHistory(1, true)));
        suspectRuns();
    }

    /** Takes the attempts that are to have hosts, and forgets the others. */
    synchronized void follow(Map<Long, Long> tags) {
        tagsByRun = tags;
        attempts = Arrays.stream(attempts)
                .filter(known -> tags.containsValue(known.tag))
                .toArray(Attempt[]::new);
    }

    /** Returns the history for a run's new host. */
    synchronized MemoryHistory add(long run, RunWorkers workers) {
        long tag = tagsByRun.getOrDefault(run, 0L);
        Attempt attempt = Arrays.stream(attempts)
                .filter(known -> known.tag == tag)
                .findAny()
                .orElseGet(() -> new Attempt(tag, new MemoryHistory(0, false)));
        attempt.workers = workers;
        attempts = Stream.concat(Arrays.stream(attempts), Stream.of(attempt))
                .distinct()
                .toArray(Attempt[]::new);
        return attempt.history;
    }

    /** Counts the restart that is about to come against the runs on the cores. The guard has asked all to rest by now. It allocates nothing. */
    void suspectRuns() {
        if (!suspect(Long.MAX_VALUE)) {
            var _ = suspect(Runtime.getRuntime().maxMemory() / NOTABLE_DIVISOR);
        }
    }

    /** It allocates nothing, and only one thread may call it. */
    CharSequence noteForNextLife() {
        note.setLength(0);
        for (Attempt attempt : attempts) {
            write(attempt);
        }
        return note;
    }

    private boolean suspect(long notableBytes) {
        boolean any = false;
        for (Attempt attempt : attempts) {
            RunWorkers workers = attempt.workers;
            if (workers != null && (!workers.isResting() || workers.allocatedByEndedTasks() > notableBytes)) {
                attempt.history.countRestart();
                any = true;
            }
        }
        return any;
    }

    private void write(Attempt attempt) {
        MemoryHistory history = attempt.history;
        if ((history.restarts() > 0 || history.runsTasksInTurn())
                && note.length() < MOST_NOTE_CHARS - MOST_CHARS_PER_RUN) {
            note.append(attempt.tag).append('x').append(history.restarts());
            if (history.runsTasksInTurn()) {
                note.append('s');
            }
            note.append(',');
        }
    }
}
