package idem.corpus;

import idem.api.Future;
import idem.api.Idem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Objects that get one large value again and again. Those that only read it may share it, and the rest must not. */
@SuppressWarnings({"ArrayRecordComponent", "ReferenceEquality", "ArrayEquals"})
public final class SharedValues {
    private static final int LENGTH = 200;

    private SharedValues() {}

    /** Counts how often it is hashed. */
    record Key(double[] counts) {
        @Override
        public int hashCode() {
            return (int) counts[0]++;
        }
    }

    record Table(double[] row, double[][] rows, List<double[]> list, Optional<double[]> maybe, Future<double[]> ready) {
        static Table make(int unused) {
            double[] row = new double[LENGTH];
            return new Table(row, new double[][] {row}, List.of(row), Optional.of(row), Future.of(row));
        }

        double first() {
            return row[0];
        }

        double bump() {
            return row[0]++;
        }
    }

    record Index(Map<String, double[]> byName, Map<Key, Integer> byKey) {}

    record Wrapper(double[] row) {}

    /** Counts how often it is asked. */
    record Excuse(double[] counts) implements Supplier<String> {
        @Override
        public String get() {
            return Double.toString(counts[0]++);
        }
    }

    interface Source {
        Future<Table> table();

        Future<Index> index();

        Future<Double> first(Wrapper wrapper);

        Future<Excuse> excuse();
    }

    static final class Library implements Source {
        Library(int unused) {}

        @Override
        public Future<Table> table() {
            return Future.of(Table.make(0));
        }

        @Override
        public Future<Index> index() {
            return Future.of(new Index(Map.of("a", new double[LENGTH]), Map.of(new Key(new double[LENGTH]), 1)));
        }

        @Override
        public Future<Double> first(Wrapper wrapper) {
            return Future.of(wrapper.row()[0]);
        }

        @Override
        public Future<Excuse> excuse() {
            return Future.of(new Excuse(new double[LENGTH]));
        }
    }

    interface Step {
        double on(double[] row);
    }

    /** The check must let every {@code get} of a table or an index here share. */
    @Ends("[0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 2.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 2.0]")
    public static final class Readers extends Scenario {
        private final List<double[]> history = new ArrayList<>();
        private double[] kept = {};

        @Override
        public Object compute() {
            Source source = Idem.spawn(Source.class, Library::new, 0);
            Future<Table> table = source.table();
            Future<Index> index = source.index();
            List<Double> seen = new ArrayList<>();
            for (int time = 0; time < 2; time++) {
                seen.add(table.get().first()
                        + table.get().rows()[0][1]
                        + table.get().maybe().orElseThrow()[0]);
                seen.add(throughLoopsAndCopies(table));
                seen.add(throughAFieldAndAWait(table));
                seen.add(throughHolders(table));
                seen.add(throughALambda(table));
                seen.add(rowOf(table)[0]);
                seen.add(source.first(new Wrapper(table.get().row())).get());
                seen.add(throughAMap(index));
            }
            return seen;
        }

        private static double throughLoopsAndCopies(Future<Table> table) {
            double sum = 0;
            for (double[] row : table.get().list()) {
                double[] copy = row.clone();
                System.arraycopy(row, 0, copy, 1, 1);
                sum += copy[0]++ + Arrays.stream(row).sum();
            }
            return sum;
        }

        private double throughAFieldAndAWait(Future<Table> table) {
            kept = table.get().row();
            return pause(0) + kept[0];
        }

        private double throughHolders(Future<Table> table) {
            double[][] parts = new double[1][];
            parts[0] = table.get().row();
            history.add(table.get().row());
            return parts[0][0] + history.getFirst()[0];
        }

        private static double throughALambda(Future<Table> table) {
            double[] row = table.get().row();
            return IntStream.range(0, row.length).mapToDouble(i -> row[i]).sum();
        }

        private static double[] rowOf(Future<Table> table) {
            return table.get().row();
        }

        /** The key was hashed once by its maker, and once for this reader. */
        private static double throughAMap(Future<Index> future) {
            Index index = future.get();
            return index.byName().getOrDefault("a", new double[1])[0]
                    + index.byKey().keySet().iterator().next().counts()[0];
        }
    }

    /** Each step would give another number than 0 the second time, if its table were shared. */
    @Ends("total 0.0")
    public static final class Meddlers extends Scenario {
        private final List<double[]> history = new ArrayList<>();
        private double[] kept = {};

        @Override
        public Object compute() {
            Source source = Idem.spawn(Source.class, Library::new, 0);
            Future<Table> table = source.table();
            Future<Excuse> excuse = source.excuse();
            double total = 0;
            for (int time = 0; time < 2; time++) {
                total += directly(table) + inTheJdk(table) + indirectly(table, row -> row[0]++);
                total += throughHolders(table, new double[1][]) + byIdentity(table);
                total += asAKeyToSearchFor(table) + asAMessage(excuse);
            }
            return "total " + total;
        }

        private static double directly(Future<Table> table) {
            List<double[]> list = table.get().list();
            list.add(new double[0]);
            double[][] rows = table.get().rows();
            int shortfall = LENGTH - rows[0].length;
            rows[0] = new double[0];
            return list.size()
                    - 2
                    + shortfall
                    + table.get().row()[0]++
                    + table.get().bump()
                    + table.get().rows()[0][0]++
                    + table.get().list().getFirst()[0]++
                    + table.get().maybe().orElseThrow()[0]++
                    + table.get().ready().get()[0]++;
        }

        private static double inTheJdk(Future<Table> table) {
            double[] filled = table.get().row();
            double[] target = table.get().row();
            double before = filled[0] + target[1];
            Arrays.fill(filled, 1);
            System.arraycopy(new double[] {1}, 0, target, 1, 1);
            double[][] rows = new double[1][];
            System.arraycopy(table.get().rows(), 0, rows, 0, 1);
            Iterator<double[]> iterator = table.get().list().iterator();
            iterator.next();
            iterator.remove();
            return before
                    + rows[0][0]++
                    + table.get().rows().clone()[0][0]++
                    + table.get().list().stream().mapToDouble(row -> row[0]++).sum();
        }

        private static double asAKeyToSearchFor(Future<Table> table) {
            return Arrays.binarySearch(new double[1][], table.get().row(), (_, key) -> (int) key[0]++);
        }

        private static double asAMessage(Future<Excuse> excuse) {
            try {
                return Objects.requireNonNull(Map.of().get("missing"), excuse.get())
                        .hashCode();
            } catch (NullPointerException e) {
                return Double.parseDouble(String.valueOf(e.getMessage()));
            }
        }

        private double indirectly(Future<Table> table, Step step) {
            kept = table.get().row();
            double[] captured = table.get().row();
            double[] supplied = table.get().row();
            Supplier<double[]> supplier = () -> supplied;
            return bumpKept()
                    + step.on(table.get().row())
                    + rowOf(table)[0]++
                    + IntStream.range(0, 1).mapToDouble(i -> captured[i]++).sum()
                    + Optional.<double[]>empty().orElseGet(supplier)[0]++
                    + deeply(table.get().row(), 9)[0]++;
        }

        private double throughHolders(Future<Table> table, double[][] given) {
            double[][] parts = new double[1][];
            double[][] alias = parts;
            parts[0] = table.get().row();
            given[0] = table.get().row();
            history.add(table.get().row());
            return alias[0][0]++
                    + given[0][0]++
                    + history.getLast()[0]++
                    + new Wrapper(table.get().row()).row()[0]++;
        }

        private static double byIdentity(Future<Table> table) {
            boolean same = table.get() == table.get()
                    || table.get().row().equals(table.get().row())
                    || new Wrapper(table.get().row())
                            .equals(new Wrapper(table.get().row()))
                    || table.get().list().contains(table.get().list().getFirst());
            return same ? 1 : 0;
        }

        private double bumpKept() {
            return kept[0]++;
        }

        private static double[] rowOf(Future<Table> table) {
            return table.get().row();
        }

        private static double[] deeply(double[] row, int depth) {
            return depth == 0 ? row : deeply(row, depth - 1);
        }
    }
}
