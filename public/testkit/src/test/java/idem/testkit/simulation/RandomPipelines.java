package idem.testkit.simulation;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Deferred;
import idem.api.data.Fn;
import idem.api.data.Keyed;
import idem.api.data.Pipeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Draws pipelines whose rows hold arrays, which they may share, and whose functions may change those or what they capture. The same
 * draws describe a pipeline to Idem and to plain Java. No outcome depends on the order of keys unless something shared is changed.
 */
public final class RandomPipelines implements Program {
    record Row(long id, int key, long[] cell) {
        long level() {
            return cell.length == 0 ? 0 : cell[0];
        }

        Row with(long[] other) {
            return new Row(id, key, other);
        }

        Row plus(long amount) {
            return new Row(id + amount, key, cell);
        }

        /** Changes the cell, and shows what it then holds. */
        Row worn() {
            return cell.length == 0 ? this : plus(--cell[0]);
        }
    }

    /** What both sides can do. A total is a sum of the rows' {@link #digest}s. */
    interface Rows {
        Rows map(Fn<Row, Row> function);

        Rows filter(Fn<Row, Boolean> test);

        Rows flatMap(Fn<Row, List<Row>> function);

        Rows sorted();

        Rows grouped(Fn<List<Row>, List<Row>> function);

        Rows coGrouped(Rows right, Fn.Binary<List<Row>, List<Row>, List<Row>> function);

        Rows joined(Rows right, boolean keepsUnmatched, Fn.Binary<Row, Row, Row> function);

        /** Each reducer gives what {@link #sum} does. */
        Rows reducedByKey(Fn.Binary<Row, Row, Row> reducer);

        Fn.Source<Long> reduced(Fn.Binary<Row, Row, Row> reducer);

        Fn.Source<Long> collected();

        Fn.Source<Long> listed();
    }

    interface Sources {
        Rows range(int count, Fn<Long, Row> function);

        Rows from(List<Row> rows);

        Fn.Source<long[][]> broadcast(long[][] table);
    }

    /** One pipeline. It is sound if it never changes what may be shared. */
    static final class Draw {
        final List<String> steps = new ArrayList<>();
        boolean isSound = true;

        private final SplittableRandom random;
        private final Sources sources;
        private final int mostRows;
        private final int keys;
        private boolean mayShare;

        Draw(long seed, int mostRows, Sources sources) {
            random = new SplittableRandom(seed);
            this.sources = sources;
            this.mostRows = mostRows;
            keys = random.nextBoolean() ? 1 + random.nextInt(5) : 1 + random.nextInt(3_000);
        }

        Fn.Source<Long> total() {
            Rows rows = source(1 + random.nextInt(random.nextInt(5) == 0 ? mostRows : Math.min(mostRows, 5_000)));
            for (int left = 1 + random.nextInt(5); left > 0; left--) {
                rows = step(rows);
            }
            return switch (random.nextInt(3)) {
                case 0 -> note("reduce", rows).reduced(reducer());
                case 1 -> note("collect", rows).collected();
                default -> note("toList", rows).listed();
            };
        }

        private Rows source(int count) {
            int many = keys;
            boolean isHot = random.nextBoolean();
            Fn<Long, Row> row = id -> new Row(id, isHot && id % 10 > 0 ? 0 : (int) (id * 7919 % many), cell(id));
            if (count > 5_000 || random.nextBoolean()) {
                return note("range of " + count + (isHot ? " with a hot key" : ""), sources.range(count, row));
            }
            long[][] table = random.nextBoolean() ? table() : null;
            mayShare = table != null;
            List<Row> rows = new ArrayList<>();
            for (long id = 0; id < count; id++) {
                rows.add(table == null ? row.apply(id) : row.apply(id).with(table[(int) (id % table.length)]));
            }
            return note("list of " + count + (mayShare ? " that share" : ""), sources.from(rows));
        }

        private Rows step(Rows rows) {
            return switch (random.nextInt(17)) {
                case 0 -> note("read", rows.map(row -> row.plus(row.level())));
                case 1, 2, 3 -> changing("wear", rows.map(Row::worn));
                case 4 -> {
                    mayShare = false;
                    yield note("clone", rows.map(row -> row.with(row.cell.clone())));
                }
                case 5 -> {
                    long[][] table = table();
                    yield sharing("look up a capture", rows.map(row -> row.with(table[row.key % table.length])));
                }
                case 6 -> {
                    Fn.Source<long[][]> table = sources.broadcast(table());
                    yield sharing(
                            "look up a broadcast",
                            rows.map(row -> row.with(table.get()[row.key % table.get().length])));
                }
                case 7 -> sharing("repeat", rows.flatMap(row -> List.of(row, row.plus(1))));
                case 8 -> note("filter", rows.filter(row -> row.id % 5 != 0));
                case 9 -> withState(rows);
                case 10 -> note("sort", rows.sorted());
                case 11 ->
                    note("sort each group", rows.grouped(group -> {
                        group.sort(Comparator.comparingLong(Row::id));
                        return group;
                    }));
                case 12 ->
                    note("wear down in a coGroup", rows.coGrouped(right(), (lefts, rights) -> {
                        for (Row right : rights) {
                            lefts.forEach(_ -> right.worn());
                        }
                        lefts.addAll(rights);
                        return lefts;
                    }));
                case 13 -> note("reduceByKey", rows).reducedByKey(reducer());
                default -> join(rows);
            };
        }

        private Rows withState(Rows rows) {
            isSound = false;
            Set<Integer> seen = new HashSet<>();
            long[] counter = {0};
            return switch (random.nextInt(3)) {
                case 0 -> note("drop what was seen", rows.filter(row -> seen.add(row.key)));
                case 1 -> note("count", rows.map(row -> row.plus(++counter[0])));
                default ->
                    note(
                            "flag for the next step",
                            rows.map(row -> {
                                        counter[0] = 1 - row.id % 2;
                                        return row;
                                    })
                                    .filter(_ -> counter[0] == 1));
            };
        }

        private Rows join(Rows rows) {
            Rows right = right();
            boolean keeps = random.nextBoolean();
            return switch (random.nextInt(4)) {
                case 0 -> sharing("join", rows.joined(right, keeps, (left, match) -> left.plus(match.level())));
                case 1 ->
                    sharing("take the right's", rows.joined(right, keeps, (left, match) -> left.with(match.cell)));
                case 2 ->
                    sharing(
                            "in a join",
                            changing(
                                    "wear the left",
                                    rows.joined(
                                            right,
                                            keeps,
                                            (left, match) -> left.worn().plus(match.id))));
                default -> {
                    isSound = false;
                    yield sharing(
                            "wear the right", rows.joined(right, keeps, (left, match) -> left.plus(match.worn().id)));
                }
            };
        }

        /** The first few keys have two rows, and the last few have none. */
        private Rows right() {
            int some = keys - keys / 5;
            return sources.range(some + some / 7, id -> new Row(id, (int) (id % some), new long[] {100_000 + id}));
        }

        private Fn.Binary<Row, Row, Row> reducer() {
            int kind = random.nextInt(3);
            steps.add(List.of("with a new total", "that returns its second", "that takes its second's cell")
                    .get(kind));
            return switch (kind) {
                case 0 -> RandomPipelines::sum;
                case 1 ->
                    (first, second) -> first.cell.length == 0 && first.id == 0 && second.cell.length > 0
                            ? second
                            : addInPlace(first, second, second.cell.clone());
                default -> (first, second) -> addInPlace(first, second, second.cell);
            };
        }

        private long[][] table() {
            long[][] table = new long[1 + random.nextInt(40)][];
            for (int at = 0; at < table.length; at++) {
                table[at] = cell(at + 1);
            }
            return table;
        }

        private Rows sharing(String step, Rows rows) {
            mayShare = true;
            return note(step, rows);
        }

        private Rows changing(String step, Rows rows) {
            isSound &= !mayShare;
            return note(step, rows);
        }

        private Rows note(String step, Rows rows) {
            steps.add(step);
            return rows;
        }
    }

    static long[] cell(long number) {
        return number % 3 == 0 ? new long[0] : new long[] {1_000 + number};
    }

    static long digest(Row row) {
        return Claims.bracket(row.id, row.level());
    }

    static Row sum(Row first, Row second) {
        long[] cell =
                first.cell.length + second.cell.length == 0 ? first.cell : new long[] {first.level() + second.level()};
        return new Row(first.id + second.id, first.key, cell);
    }

    private static Row addInPlace(Row first, Row second, long[] ifEmpty) {
        if (first.cell.length == 0) {
            return first.plus(second.id).with(ifEmpty);
        }
        first.cell[0] += second.level();
        return first.plus(second.id);
    }

    static long seedOf(long seed, int pipeline) {
        return 1_000 * seed + pipeline;
    }

    @Override
    public void wire(Wiring wiring) {
        long seed = wiring.setting("seed", 0L);
        int mostRows = wiring.setting("rows", 0);
        for (int number = 0, count = wiring.setting("pipelines", 0); number < count; number++) {
            Pipeline data =
                    Pipeline.of(wiring).withWorkers(1 + number % 3).withMemory(number % 4 == 0 ? 4 << 20 : 1 << 29);
            Fn.Source<Long> total = new Draw(seedOf(seed, number), mostRows, new InIdem(data)).total();
            String name = "total-" + number;
            data.publish(results -> results.publish(name, "" + total.get()), name);
        }
    }

    private record InIdem(Pipeline data) implements Sources {
        @Override
        public Rows range(int count, Fn<Long, Row> function) {
            return new InDataset(data.range(0, count).map(function));
        }

        @Override
        public Rows from(List<Row> rows) {
            return new InDataset(data.from(rows));
        }

        @Override
        public Fn.Source<long[][]> broadcast(long[][] table) {
            return data.broadcast(() -> table)::get;
        }
    }

    private record InDataset(Dataset<Row> rows) implements Rows {
        @Override
        public Rows map(Fn<Row, Row> function) {
            return new InDataset(rows.map(function));
        }

        @Override
        public Rows filter(Fn<Row, Boolean> test) {
            return new InDataset(rows.filter(test));
        }

        @Override
        public Rows flatMap(Fn<Row, List<Row>> function) {
            return new InDataset(rows.flatMap(function));
        }

        @Override
        public Rows sorted() {
            return new InDataset(rows.sortBy(Row::key));
        }

        @Override
        public Rows grouped(Fn<List<Row>, List<Row>> function) {
            return new InDataset(rows.groupBy(Row::key).flatMap(group -> function.apply(group.value())));
        }

        @Override
        public Rows coGrouped(Rows right, Fn.Binary<List<Row>, List<Row>, List<Row>> function) {
            return new InDataset(rows.coGroup(((InDataset) right).rows, Row::key, Row::key)
                    .flatMap(both -> function.apply(both.left(), both.right())));
        }

        @Override
        public Rows joined(Rows right, boolean keepsUnmatched, Fn.Binary<Row, Row, Row> function) {
            Dataset<Row> others = ((InDataset) right).rows;
            return new InDataset(
                    keepsUnmatched
                            ? rows.leftJoin(
                                    others,
                                    Row::key,
                                    Row::key,
                                    (left, match) -> match.isEmpty() ? left : function.apply(left, match.get()))
                            : rows.join(others, Row::key, Row::key, function));
        }

        @Override
        public Rows reducedByKey(Fn.Binary<Row, Row, Row> reducer) {
            return new InDataset(rows.reduceByKey(Row::key, row -> row, reducer).map(Keyed::value));
        }

        @Override
        public Fn.Source<Long> reduced(Fn.Binary<Row, Row, Row> reducer) {
            Deferred<Row> total = rows.reduce(new Row(0, 0, new long[1]), reducer);
            return () -> digest(total.get());
        }

        @Override
        public Fn.Source<Long> collected() {
            Deferred<long[]> total = rows.collect(
                    () -> new long[1], (sum, row) -> sum[0] += digest(row), (sum, more) -> sum[0] += more[0]);
            return () -> total.get()[0];
        }

        @Override
        public Fn.Source<Long> listed() {
            Deferred<List<Row>> all = rows.toList();
            return () -> all.get().stream().mapToLong(RandomPipelines::digest).sum();
        }
    }
}
