package idem.engine.tasks;

import idem.engine.plan.LoadedProgram;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.SealedInts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The arguments or results of some tasks, which one checkpoint sealed. Later ones name the block, and say which of its tasks
 * they still have as they were.
 *
 * <pre>
 * block  = count | count x function | bits of the tasks in use | sealed ints
 * sealed = count | count x (caller:2, number:2, function's index, finished, length) | the words of each task
 * </pre>
 */
final class SavedTasks {
    private static final int ENTRY_INTS = 7;

    /** Once so small a part of its words is in use, that is sealed anew, and the rest can go. */
    private static final int WORDS_PER_LEAST_IN_USE = 4;

    private final List<Class<?>> functions;
    private final SealedInts sealed;
    private final long words;

    /** The tasks that the image being written has. */
    private final BitSet inUse = new BitSet();

    private long wordsInUse;
    private boolean sparse;

    private SavedTasks(List<Class<?>> functions, int[][] entriesAndWords) {
        this.functions = functions;
        sealed = new SealedInts(entriesAndWords);
        words = sealed.length();
    }

    /** Seals tasks, all of which the image being written has. */
    static SavedTasks of(List<OwnTask> tasks) {
        List<Class<?>> functions = new ArrayList<>();
        int[][] parts = new int[1 + tasks.size()][];
        int[] entries = new int[1 + ENTRY_INTS * tasks.size()];
        parts[0] = entries;
        entries[0] = tasks.size();
        for (int place = 0; place < tasks.size(); place++) {
            OwnTask task = tasks.get(place);
            if (!functions.contains(task.function)) {
                functions.add(task.function);
            }
            parts[1 + place] = task.words();
            int at = 1 + ENTRY_INTS * place;
            putLong(entries, at, task.caller());
            putLong(entries, at + 2, task.number());
            entries[at + 4] = functions.indexOf(task.function);
            entries[at + 5] = task.keepsResult() ? 1 : 0;
            entries[at + 6] = task.words().length;
        }
        var block = new SavedTasks(functions, parts);
        for (int place = 0; place < tasks.size(); place++) {
            block.claim(tasks.get(place), place);
        }
        block.inUse.set(0, tasks.size());
        block.wordsInUse = block.words;
        return block;
    }

    /** Adds a block's tasks to the queue. */
    static void read(TaskQueue queue, LoadedProgram program, ImageReader in) {
        List<Class<?>> functions = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            functions.add(program.classNamed(in.readSymbol()));
        }
        BitSet inUse = BitSet.valueOf(in.readLongs());
        int[] ints = in.readSealedInts();
        int[][] parts = new int[1 + ints[0]][];
        parts[0] = Arrays.copyOf(ints, 1 + ENTRY_INTS * ints[0]);
        for (int place = 0, from = parts[0].length; place < ints[0]; place++) {
            int to = from + ints[1 + ENTRY_INTS * place + 6];
            parts[1 + place] = Arrays.copyOfRange(ints, from, to);
            from = to;
        }
        var block = new SavedTasks(functions, parts);
        for (int place = inUse.nextSetBit(0); place >= 0; place = inUse.nextSetBit(place + 1)) {
            int at = 1 + ENTRY_INTS * place;
            OwnTask task =
                    queue.add(getLong(ints, at), getLong(ints, at + 2), functions.get(ints[at + 4]), parts[1 + place]);
            // The restored objects have found its future by name.
            var _ = task.cell();
            if (ints[at + 5] != 0) {
                task.dropArgument();
                queue.finish(task, parts[1 + place]);
            }
            block.claim(task, place);
        }
    }

    /** Says whether one of its tasks was sealed with those very words, and may stay here. */
    @SuppressWarnings("ReferenceEquality") // A task's words are replaced, and never changed.
    boolean holds(OwnTask task, int[] taskWords) {
        return !sparse && sealed.part(1 + task.savedPlace) == taskWords;
    }

    /** Notes that the image being written has a task, and says whether that is the first of this block. */
    boolean use(OwnTask task) {
        boolean first = inUse.isEmpty();
        inUse.set(task.savedPlace);
        wordsInUse += ENTRY_INTS + sealed.part(0)[ENTRY_INTS * (1 + task.savedPlace)];
        return first;
    }

    void write(ImageWriter out) {
        out.writeInt(functions.size());
        for (Class<?> function : functions) {
            out.writeSymbol(function.getName());
        }
        out.writeLongs(inUse.toLongArray());
        out.writeSealedInts(sealed);
        sparse = WORDS_PER_LEAST_IN_USE * wordsInUse < words;
        wordsInUse = 0;
        inUse.clear();
    }

    private void claim(OwnTask task, int place) {
        task.saved = this;
        task.savedPlace = place;
    }

    private static void putLong(int[] ints, int at, long value) {
        ints[at] = (int) (value >> Integer.SIZE);
        ints[at + 1] = (int) value;
    }

    private static long getLong(int[] ints, int at) {
        return (long) ints[at] << Integer.SIZE | Integer.toUnsignedLong(ints[at + 1]);
    }
}
