package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import idem.engine.frames.Continuation;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.plan.LoadedProgram;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.GraphSize;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.heap.StaticObjects;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A shard's tasks in its checkpoint: the unfinished ones, and the results that only this shard knows of.
 *
 * <p>Each checkpoint seals only the arguments and results that are new, in {@link SavedTasks}. Tasks start, finish and are
 * read roughly by age, so those of a block, which are of about one age, go at about the same time.
 *
 * <p>A task that finished before anybody waited for it is written as if it had not begun, if its argument is stored already
 * or is much the smaller. Few results are ever lost, so computing those again costs less than storing them all.
 *
 * <p>So is a half-done task that has much memory and has done little, or that finds no room beside the older ones. Such tasks may fit a heap only in turn, and
 * their checkpoint must be fetched whole.
 *
 * <pre>
 * count | count x block | count x (caller, number, awaited, entered, frames if so), for the tasks that are either
 * </pre>
 */
public final class TaskImage {
    private static final int FULL_BLOCK_WORDS = 4096;
    private static final Comparator<OwnTask> OLDEST_FIRST = (one, other) -> Long.compare(one.number(), other.number());

    /** A task holds no reference, publisher or future of a request. */
    private static final Externals NO_EXTERNALS = new Externals() {
        @Override
        public boolean isExternal(Class<?> type) {
            return false;
        }

        @Override
        public void write(Object external, ImageWriter out) {
            throw new InternalError("nothing of a task's is external");
        }

        @Override
        public Object read(ImageReader in) {
            throw new InternalError("nothing of a task's is external");
        }
    };

    /** A restored shard may have so much work to do again. Nobody waits for most of it, and other nodes can help. */
    private static final long MOST_REDONE_NS = 4_000_000_000L;

    /** Tasks that are too short to lend are done again with no help. */
    private static final long MOST_REDONE_ALONE_NS = 100_000_000;

    private static final long LARGE_FRAMES_BYTES = 2 << 20;

    /** A task that has run for longer keeps its progress even if that is large, as far as there is room. */
    private static final long YOUNG_NS = 10_000_000_000L;

    private TaskImage() {}

    /** Writes the queue, and the finished ones among the tasks whose futures the shard's objects hold, which may be listed twice. */
    public static void write(TaskQueue queue, Collection<Cell.Producer> held, ImageWriter out) {
        List<OwnTask> tasks = queue.unfinished();
        List<OwnTask> active = new ArrayList<>();
        for (OwnTask task : tasks) {
            if (task.awaited || task.execution != null) {
                active.add(task);
            }
        }
        int image = queue.beginImage();
        for (Cell.Producer producer : held) {
            if (producer instanceof OwnTask task && task.isFinished() && task.listedInImage != image) {
                task.listedInImage = image;
                tasks.add(task);
            }
        }
        limitRedoing(tasks, queue);
        List<SavedTasks> blocks = blocksOf(tasks);
        out.writeInt(blocks.size());
        for (SavedTasks block : blocks) {
            block.write(out);
        }
        out.writeInt(active.size());
        Set<FutureName> begunAgain = toBeginAgain(active, queue.mostParkedBytes(), out.statics());
        for (OwnTask task : active) {
            writeState(task, task.execution == null || begunAgain.contains(task.name()) ? null : task.execution, out);
        }
    }

    /** Reads into an empty queue, after the objects that hold the futures and before the table of futures. */
    public static void read(TaskQueue queue, LoadedProgram program, ImageReader in) {
        for (int left = in.readInt(); left > 0; left--) {
            SavedTasks.read(queue, program, in);
        }
        Map<FutureName, OwnTask> unfinished = new HashMap<>();
        for (OwnTask task : queue.unfinished()) {
            unfinished.put(task.name(), task);
        }
        for (int place = 0, count = in.readInt(); place < count; place++) {
            OwnTask task = requireNonNull(unfinished.get(new FutureName(in.readLong(), in.readLong())));
            readState(task, queue, place == 0, program, in);
        }
        if (queue.restartsParkedTasks) {
            queue.sortAwaited(OLDEST_FIRST);
        }
        queue.holdRestored();
    }

    /** Replaces a suspended task's state with a restored snapshot of it, to show that a program can't tell. */
    static void roundTrip(Execution execution, StaticObjects statics) {
        var out = new ImageWriter(statics);
        writeFrames(execution, out);
        readFrames(execution, new ImageReader(statics, List.of(out.finishAsOneBlob())));
    }

    /** Has the youngest results stored, if computing them all again would take too long. */
    private static void limitRedoing(List<OwnTask> tasks, TaskQueue queue) {
        List<OwnTask> redone = new ArrayList<>();
        long redoneNs = 0;
        for (OwnTask task : tasks) {
            if (task.isFinished() && task.argument != null) {
                redone.add(task);
                redoneNs += queue.costOf(task);
            }
        }
        if (queue.isMoving) {
            redone.forEach(OwnTask::dropArgument);
            return;
        }
        long mostNs = queue.costs.areLendable() ? MOST_REDONE_NS : MOST_REDONE_ALONE_NS;
        if (redoneNs > mostNs) {
            redone.sort(OLDEST_FIRST);
        }
        while (redoneNs > mostNs) {
            redoneNs -= queue.costOf(redone.getLast());
            redone.removeLast().dropArgument();
        }
    }

    /** Finds or makes a block for each of the tasks. */
    private static List<SavedTasks> blocksOf(List<OwnTask> tasks) {
        List<SavedTasks> blocks = new ArrayList<>();
        List<OwnTask> arguments = new ArrayList<>();
        List<OwnTask> results = new ArrayList<>();
        for (OwnTask task : tasks) {
            if (task.saved == null || !task.saved.holds(task, task.words())) {
                (task.keepsResult() ? results : arguments).add(task);
            } else if (task.saved.use(task)) {
                blocks.add(task.saved);
            }
        }
        seal(arguments, blocks);
        seal(results, blocks);
        return blocks;
    }

    private static void seal(List<OwnTask> tasks, List<SavedTasks> blocks) {
        tasks.sort(OLDEST_FIRST);
        for (int from = 0, to = 0; from < tasks.size(); from = to) {
            for (long words = 0; words < FULL_BLOCK_WORDS && to < tasks.size(); to++) {
                int length = tasks.get(to).words().length;
                // A task keeps its whole block in memory, so a large one gets a block to itself.
                if (length >= FULL_BLOCK_WORDS && to > from) {
                    break;
                }
                words += 1 + length;
            }
            blocks.add(SavedTasks.of(tasks.subList(from, to)));
        }
    }

    /** Names the half-done tasks whose progress an image leaves out. The oldest keeps more, so that one ends though faults are frequent. */
    private static Set<FutureName> toBeginAgain(List<OwnTask> active, long mostBytes, StaticObjects statics) {
        List<OwnTask> halfDone = active.stream()
                .filter(task -> task.execution != null)
                .sorted(OLDEST_FIRST)
                .toList();
        Set<FutureName> names = new HashSet<>();
        long leftBytes = mostBytes;
        for (int place = 0; place < halfDone.size(); place++) {
            OwnTask task = halfDone.get(place);
            Execution execution = requireNonNull(task.execution);
            boolean isOldest = place == 0;
            boolean isYoung = !execution.isRestored && task.spentNs <= YOUNG_NS;
            if (task.argument == null || (isOldest && !isYoung)) {
                continue;
            }
            long allowedBytes = isYoung && !isOldest ? Math.min(leftBytes, LARGE_FRAMES_BYTES) : leftBytes;
            OptionalLong bytes = GraphSize.of(allowedBytes, rootsOf(execution), statics, NO_EXTERNALS);
            leftBytes -= isOldest ? 0 : bytes.orElse(0);
            if (bytes.isEmpty()) {
                names.add(task.name());
            }
        }
        return names;
    }

    private static void writeState(OwnTask task, @Nullable Execution kept, ImageWriter out) {
        out.writeLong(task.caller());
        out.writeLong(task.number());
        out.writeBoolean(task.awaited);
        out.writeBoolean(kept != null);
        if (kept != null) {
            writeFrames(kept, out);
        }
    }

    /** A task is parked unless it is awaited and runs next. Parked ones hold their memory side by side, even if they then run in turn. */
    private static void readState(
            OwnTask task, TaskQueue queue, boolean isFirst, LoadedProgram program, ImageReader in) {
        if (in.readBoolean()) {
            task.hurry();
        }
        if (in.readBoolean()) {
            if (task.argumentWords == 0) {
                task.argument = null;
            }
            task.execution = new Execution(program).resetFor(task);
            task.execution.isRestored = true;
            boolean isParked = !(isFirst && task.awaited);
            if (isParked && !queue.restartsParkedTasks) {
                queue.onInterleaving.run();
            }
            readFrames(task.execution, in);
            if (isParked && queue.restartsParkedTasks) {
                task.discardProgress();
            }
        }
    }

    private static void writeFrames(Execution execution, ImageWriter out) {
        out.writeInt(execution.identities);
        out.writeLong(execution.logged);
        out.writeGraph(rootsOf(execution), NO_EXTERNALS);
    }

    private static Object rootsOf(Execution execution) {
        return new @Nullable Object[] {execution.frames, execution.statics};
    }

    private static void readFrames(Execution execution, ImageReader in) {
        execution.identities = in.readInt();
        execution.logged = in.readLong();
        Object[] root = (Object[]) requireNonNull(in.readGraph(NO_EXTERNALS));
        execution.frames = (Continuation) root[0];
        execution.statics = (Object[]) root[1];
    }
}
