package idem.cluster.node.memory;

import idem.cluster.node.threads.RunWorkers;
import idem.engine.host.MemoryHistory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps runs from restarting a node for ever. On a heap that is full the {@link MemoryGuard} may never get its verdict out, so
 * the node leaves each run's {@link MemoryHistory} for its next life, whose hosts tell the coordinators.
 *
 * <p>The note has a run's tag, {@code x}, its count of restarts, {@code s} if it must do without spare room, and a comma, for each such run.
 * If the run is to blame, an epoch and its shards come before the comma, each after a colon.
 */
public final class CrashLoopGuard {
    public static final int MOST_NOTE_CHARS = 4096;
    private static final int MOST_CHARS_PER_RUN = 40;
    private static final Pattern NOTED = Pattern.compile("(-?\\d+)x(\\d+)(s?)([:\\d]*),");

    private static final int MOST_CHARS_PER_NUMBER = 11;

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

        boolean isSuspect(long notableBytes) {
            RunWorkers share = workers;
            return share != null && (!share.isResting() || share.allocatedByEndedTasks() > notableBytes);
        }
    }

    private final StringBuilder note = new StringBuilder(MOST_NOTE_CHARS);
    private volatile Attempt[] attempts;
    private Map<Long, Long> tagsByRun = Map.of();

    public CrashLoopGuard(String lastNote) {
        attempts = NOTED.matcher(lastNote)
                .results()
                .map(run -> new Attempt(
                        Long.parseLong(run.group(1)),
                        new MemoryHistory(
                                Integer.parseInt(run.group(2)), !run.group(3).isEmpty(), culpritsIn(run.group(4)))))
                .toArray(Attempt[]::new);
        // Linking a call allocates, so each is made once now.
        write(new Attempt(0, new MemoryHistory(1, true, culpritsIn(":0:0"))));
        suspectRuns(false);
    }

    /** Takes the attempts that are to have hosts, and forgets the others. */
    public synchronized void follow(Map<Long, Long> tags) {
        tagsByRun = tags;
        attempts = Arrays.stream(attempts)
                .filter(known -> tags.containsValue(known.tag))
                .toArray(Attempt[]::new);
    }

    /** Returns the history for a run's new host. */
    public synchronized MemoryHistory add(long run, RunWorkers workers) {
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

    /**
     * Counts the restart that is about to come against the runs on the cores. The guard has asked all to rest by now. It allocates nothing.
     *
     * @param isHeapFull whether the guard would have stopped a run, and so a lone suspect
     */
    public void suspectRuns(boolean isHeapFull) {
        long notableBytes = countSuspects(Long.MAX_VALUE) > 0
                ? Long.MAX_VALUE
                : Runtime.getRuntime().maxMemory() / NOTABLE_DIVISOR;
        boolean isAlone = countSuspects(notableBytes) == 1;
        for (Attempt attempt : attempts) {
            if (attempt.isSuspect(notableBytes)) {
                attempt.history.countRestart(isHeapFull && isAlone);
            }
        }
    }

    /** It allocates nothing, and only one thread may call it. */
    public CharSequence noteForNextLife() {
        note.setLength(0);
        for (Attempt attempt : attempts) {
            write(attempt);
        }
        return note;
    }

    private int countSuspects(long notableBytes) {
        int count = 0;
        for (Attempt attempt : attempts) {
            count += attempt.isSuspect(notableBytes) ? 1 : 0;
        }
        return count;
    }

    private void write(Attempt attempt) {
        MemoryHistory history = attempt.history;
        if ((history.restarts() > 0 || history.economizes()) && note.length() < MOST_NOTE_CHARS - MOST_CHARS_PER_RUN) {
            note.append(attempt.tag).append('x').append(history.restarts());
            if (history.economizes()) {
                note.append('s');
            }
            write(history.culprits());
            note.append(',');
        }
    }

    private void write(MemoryHistory.@Nullable Tenants culprits) {
        int room = (MOST_NOTE_CHARS - note.length()) / MOST_CHARS_PER_NUMBER - 2;
        if (culprits != null && culprits.shards().size() <= room) {
            note.append(':').append(culprits.epoch());
            // An iterator would be an allocation.
            for (int i = 0; i < culprits.shards().size(); i++) {
                note.append(':').append(culprits.shards().get(i).intValue());
            }
        }
    }

    private static MemoryHistory.@Nullable Tenants culpritsIn(String noted) {
        List<Integer> numbers =
                Stream.of(noted.split(":", -1)).skip(1).map(Integer::valueOf).toList();
        return numbers.isEmpty()
                ? null
                : new MemoryHistory.Tenants(numbers.getFirst(), numbers.subList(1, numbers.size()));
    }
}
