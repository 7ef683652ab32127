package idem.engine.tasks;

import static java.util.Objects.requireNonNull;

import idem.engine.frames.Continuation;
import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.plan.LoadedProgram;
import idem.engine.snapshot.Externals;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.heap.StaticObjects;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A shard's tasks in its checkpoint: the unfinished ones, and the results that only this shard knows of.
 *
 * <p>The arguments or results of the tasks of one age make one array. Tasks start, finish and are read roughly by age, so
 * nearly all of those arrays are as they were in the last image, which then supplies them.
 *
 * <p>A task that finished before anybody waited for it is written as if it had not begun. Its argument is stored already,
 * and few results are ever lost, so computing those again costs less than storing them all.
 *
 * <pre>
 * count | count x (number, words, count | count x (caller, function, length, finished, awaited, entered, frames if so))
 * </pre>
 */
public final class TaskImage {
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

    private TaskImage() {}

    /** Writes the queue, and the finished ones among the tasks whose futures the shard's objects hold. */
    public static void write(TaskQueue queue, Collection<Cell.Producer> held, ImageWriter out) {
        var byAge = new TreeMap<Long, TreeSet<OwnTask>>();
        List<OwnTask> tasks = queue.unfinished();
        held.forEach(producer -> tasks.add((OwnTask) producer));
        tasks.forEach(task -> byAge.computeIfAbsent(task.future.number(), _ -> new TreeSet<>())
                .add(task));
        long redoneNs = 0;
        for (TreeSet<OwnTask> peers : byAge.values()) {
            for (OwnTask task : peers) {
                redoneNs += task.finished && task.recipe != null ? queue.costOf(task) : 0;
                if (task.finished && redoneNs > MOST_REDONE_NS) {
                    task.recipe = null;
                }
            }
        }
        out.writeInt(byAge.size());
        byAge.forEach((number, peers) -> {
            out.writeLong(number);
            writeWords(peers, out);
            out.writeInt(peers.size());
            peers.forEach(task -> writeTask(task, out));
        });
    }

    /** Reads into an empty queue, after the objects that hold the futures and before the table of futures. */
    public static void read(TaskQueue queue, LoadedProgram program, ImageReader in) {
        for (int ages = in.readInt(); ages > 0; ages--) {
            long number = in.readLong();
            int[] words = in.readQueuedInts();
            int at = 0;
            for (int left = in.readInt(); left > 0; left--) {
                var name = new FutureName(in.readLong(), number);
                Class<?> function = program.classNamed(in.readSymbol());
                int[] own = Arrays.copyOfRange(words, at, at + in.readInt());
                at += own.length;
                readState(queue, queue.add(name, function, own), in);
            }
        }
    }

    /** Replaces a suspended task's state with a restored snapshot of it, to show that a program can't tell. */
    static void roundTrip(Task task, StaticObjects statics) {
        var out = new ImageWriter(statics);
        writeFrames(task, out);
        readFrames(task, new ImageReader(statics, List.of(out.finish().blob())));
    }

    private static int[] wordsOf(OwnTask task) {
        return !task.finished ? task.argument : task.recipe != null ? task.recipe : task.future.reply();
    }

    private static void writeWords(Collection<OwnTask> tasks, ImageWriter out) {
        int[] words =
                new int[tasks.stream().mapToInt(task -> wordsOf(task).length).reduce(0, Math::addExact)];
        int at = 0;
        for (OwnTask task : tasks) {
            int[] own = wordsOf(task);
            System.arraycopy(own, 0, words, at, own.length);
            at += own.length;
        }
        out.writeQueuedInts(words);
    }

    private static void writeTask(OwnTask task, ImageWriter out) {
        out.writeLong(task.future.caller());
        out.writeSymbol(task.function.getName());
        out.writeInt(wordsOf(task).length);
        out.writeBoolean(task.finished && task.recipe == null);
        out.writeBoolean(task.awaited);
        out.writeBoolean(task.frames != null);
        if (task.frames != null) {
            writeFrames(task, out);
        }
    }

    private static void readState(TaskQueue queue, OwnTask task, ImageReader in) {
        if (in.readBoolean()) {
            task.recipe = null;
            queue.finish(task, task.argument);
        }
        if (in.readBoolean()) {
            task.hurry();
        }
        if (in.readBoolean()) {
            readFrames(task, in);
        }
    }

    private static void writeFrames(Task task, ImageWriter out) {
        out.writeInt(task.identities);
        out.writeGraph(new @Nullable Object[] {task.frames, task.statics}, NO_EXTERNALS);
    }

    private static void readFrames(Task task, ImageReader in) {
        task.identities = in.readInt();
        Object[] root = (Object[]) requireNonNull(in.readGraph(NO_EXTERNALS));
        task.frames = (Continuation) root[0];
        task.statics = (Object[]) root[1];
    }
}
