package idem.api.data;

import idem.api.RequestFailedException;
import idem.api.Split;
import idem.api.Table;
import idem.api.spi.Aliases;
import idem.api.spi.Columns;
import idem.api.spi.RecordTables;
import java.util.ArrayList;
import java.util.List;

/** Where the rows of one block of a first stage are. */
sealed interface Source {
    /** The most rows in a block of a list, or of a table with few columns. */
    int MOST_ROWS = 1 << 16;

    /** A block has fewer rows if it would otherwise have more fields than this. */
    int MOST_FIELDS = 8 * MOST_ROWS;

    /** So that a few elements that each take long still keep a machine busy. */
    int WANTED_BLOCKS = 64;

    Rows read();

    /** Hears that a task on its rows has failed, and throws instead if it can say which row is to blame. */
    default void explain(RequestFailedException failure) {}

    /** It is a power of two, so that a table which grows a little keeps its blocks. */
    static int rowsInABlock(long rows, int columns) {
        return Integer.highestOneBit(Math.clamp(rows / WANTED_BLOCKS, 1, Math.min(MOST_ROWS, MOST_FIELDS / columns)));
    }

    /** Has the {@link Rows#marks} of its elements once an action has found them. */
    record Listed(List<Object> elements, Object marks) implements Source {
        @Override
        public Rows read() {
            return Rows.unkeyed(elements.size(), Columns.of(elements.toArray())).withMarks(marks);
        }

        /** Marks what the elements of some blocks share with each other or with what is {@code heldElsewhere}, if they are of a list. */
        static List<Source> marked(List<Source> blocks, List<Object> heldElsewhere) {
            List<Object> all = new ArrayList<>();
            for (Source block : blocks) {
                if (block instanceof Listed listed) {
                    all.addAll(listed.elements);
                }
            }
            Object marks = Aliases.find(List.of(all), heldElsewhere);
            if (Aliases.areNone(marks)) {
                return blocks;
            }
            List<Source> marked = new ArrayList<>();
            int from = 0;
            for (Source block : blocks) {
                List<Object> elements = ((Listed) block).elements;
                marked.add(new Listed(elements, Columns.slice(marks, from, from + elements.size())));
                from += elements.size();
            }
            return marked;
        }
    }

    record Counted(long first, int count) implements Source {
        @Override
        public Rows read() {
            long[] numbers = new long[count];
            for (int at = 0; at < count; at++) {
                numbers[at] = first + at;
            }
            return Rows.unkeyed(count, numbers);
        }
    }

    /** The {@code count} rows that follow the first {@code skipped} of some splits. */
    record Tabled(Class<?> type, List<Split> splits, long skipped, int count) implements Source {
        /** Counts rows across splits and files, so that no block shows where those end. */
        static List<Source> blocks(Class<?> type, List<Split> splits, long rows, int rowsInABlock) {
            List<Source> blocks = new ArrayList<>();
            int first = 0;
            long skipped = 0;
            for (long left = rows; left > 0; left -= rowsInABlock) {
                while (skipped >= splits.get(first).rows()) {
                    skipped -= splits.get(first++).rows();
                }
                int count = (int) Math.min(left, rowsInABlock);
                int end = first;
                for (long covered = -skipped; covered < count; end++) {
                    covered += splits.get(end).rows();
                }
                blocks.add(new Tabled(type, List.copyOf(splits.subList(first, end)), skipped, count));
                skipped += count;
            }
            return blocks;
        }

        @Override
        public Rows read() {
            List<Object> parts = new ArrayList<>();
            long skip = skipped;
            int left = count;
            for (Split split : splits) {
                int taken = (int) Math.min(left, split.rows() - skip);
                parts.add(RecordTables.read(split, skip, taken, type));
                left -= taken;
                skip = 0;
            }
            return Rows.unkeyed(count, Columns.concat(parts));
        }

        /** A task does not know where its rows were, so this constructs them again, one by one. */
        @Override
        public void explain(RequestFailedException failure) {
            Rows rows = read();
            long row = -skipped;
            for (Split split : splits) {
                for (Table table = Table.open(split); row < count && table.next(); row++) {
                    if (row >= 0) {
                        construct(rows.slice((int) row, (int) row + 1), table, failure);
                    }
                }
            }
        }

        private static void construct(Rows one, Table table, RequestFailedException failure) {
            try {
                var _ = Columns.construct(one.values());
            } catch (RuntimeException e) {
                if (e.getClass().getName().equals(failure.type())) {
                    throw table.invalid(
                            e.getMessage() == null || e.getMessage().isEmpty() ? failure.type() : e.getMessage());
                }
            }
        }
    }
}
