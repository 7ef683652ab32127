package idem.engine.calls;

import idem.api.InputFile;
import idem.api.spi.TableValues;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** What an encoded value names outside itself. Finding that out runs none of the program's code. */
public final class ValueContents {
    private final Values values;
    private final WordReader in;
    private final Set<Class<?>> classes = new HashSet<>();
    private final SortedSet<String> files = new TreeSet<>();

    private ValueContents(Values values, int[] words) {
        this.values = values;
        in = new PlainReader(words, 0);
    }

    /** Is empty unless the words are exactly one value, all of whose parts are understood here. A named future is not. */
    public static Optional<ValueContents> of(int[] words, Values values) {
        var contents = new ValueContents(values, words);
        return contents.pass(1) && contents.in.take(0) == words.length ? Optional.of(contents) : Optional.empty();
    }

    /** Returns the classes of its records and enums, and those that its arrays are made of. */
    public Set<Class<?>> classes() {
        return classes;
    }

    /** Returns the names of the files of the run's input that it gives the means to read. */
    public SortedSet<String> files() {
        return files;
    }

    private boolean pass(int count) {
        boolean isUnderstood = true;
        for (int left = count; left > 0 && isUnderstood; left--) {
            isUnderstood = passOne();
        }
        return isUnderstood;
    }

    private boolean passOne() {
        int tag = in.peek();
        if (Values.isPrimitiveArray(tag)) {
            Primitives.skipArray(in.getInt() - Values.ARRAY_OF, in);
            return true;
        } else if (Values.isPlain(tag)) {
            var _ = values.decode(in);
            return true;
        }
        in.take(1);
        return switch (tag) {
            case Values.ENUM -> {
                var _ = noteClass();
                in.take(1);
                yield true;
            }
            case Values.RECORD -> passComponents(noteClass());
            case Values.ARRAY -> {
                var _ = noteClass();
                yield pass(in.getInt());
            }
            case Values.LIST, Values.SET -> pass(in.getInt());
            case Values.MAP -> pass(2 * in.getInt());
            case Values.ORDERED_SET -> pass(1) && pass(in.getInt());
            case Values.ORDERED_MAP -> pass(1) && pass(2 * in.getInt());
            case Values.OPTIONAL, Values.READY_FUTURE -> pass(1);
            default -> false;
        };
    }

    private ValueClass noteClass() {
        ValueClass named = values.readClass(in);
        classes.add(Generated.innermost(named.type()));
        return named;
    }

    private boolean passComponents(ValueClass record) {
        if (record.type().getName().equals(TableValues.STORED_FILE)) {
            files.add(((InputFile) record.readRecord(values, in)).name());
            return true;
        }
        for (int tag : record.componentTags()) {
            if (tag != 0) {
                var _ = Primitives.read(tag, in);
            } else if (!passOne()) {
                return false;
            }
        }
        return true;
    }
}
