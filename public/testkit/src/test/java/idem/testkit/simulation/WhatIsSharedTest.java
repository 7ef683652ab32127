package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Deferred;
import idem.api.data.Pipeline;
import idem.bugs.OpenBug;
import idem.reference.Rehearsal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The collections fail a run for a change to a part that is shared, and for none to a part that only resembles or accompanies one. */
class WhatIsSharedTest {
    private static void publishSum(Pipeline data, Dataset<Long> numbers) {
        Deferred<Long> sum = numbers.reduce(0L, Long::sum);
        data.publish(results -> results.publish("value", "" + sum.get()), "value");
    }

    public static final class ChangesANewTotalThatEqualsACapture implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            long[] nothing = {0};
            publishSum(
                    data,
                    data.range(0, 1_000)
                            .reduceByKey(row -> row % 4, _ -> nothing, (a, b) -> new long[] {a[0] + b[0]})
                            .map(total -> total.value()[0] += 5));
        }
    }

    public static final class ChangesAStartThatEqualsACapture implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Set<Long> codes = new TreeSet<>(List.of(20L, 30L));
            Deferred<Set<Long>> all = data.range(0, 1_000).map(_ -> codes).reduce(new TreeSet<>(), (a, b) -> {
                a.addAll(b);
                return a;
            });
            data.publish(
                    results -> {
                        all.get().remove(30L);
                        results.publish("value", "" + all.get().iterator().next());
                    },
                    "value");
        }
    }

    record Cover(long[] own, List<String> common) {}

    public static final class ChangesItsOwnArrayBesideAListThatAReportReads implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            List<String> common = new ArrayList<>(List.of("value"));
            List<Cover> covers = new ArrayList<>();
            for (int at = 0; at < 10; at++) {
                covers.add(new Cover(new long[] {1}, common));
            }
            Deferred<Long> sum = data.from(covers).map(cover -> ++cover.own[0]).reduce(0L, Long::sum);
            data.publish(results -> results.publish(common.getFirst(), "" + sum.get()), "value");
        }
    }

    record Wide(long id, long[][] own, long[] common) {
        static Dataset<Wide> sorted(Pipeline data) {
            return data.range(0, 200)
                    .flatMap(id -> {
                        long[] common = {2};
                        int arrays = id % 20 == 0 ? 100 : 1;
                        return List.of(
                                new Wide(id, new long[arrays][1], common), new Wide(id, new long[arrays][1], common));
                    })
                    .sortBy(Wide::id)
                    .filter(row -> row.own.length > 1);
        }
    }

    public static final class ChangesItsHundredthArrayBesideASharedOne implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            publishSum(data, Wide.sorted(data).map(row -> ++row.own[99][0]));
        }
    }

    public static final class SortsTheHeadOfItsOwnList implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            publishSum(
                    data,
                    data.range(0, 20)
                            .map(_ -> new ArrayList<>(List.of(3L, 1L, 0L)).subList(0, 2))
                            .sortBy(List::size)
                            .map(head -> {
                                Collections.sort(head);
                                return head.getFirst();
                            }));
        }
    }

    /** Its reducer takes a large shared curve for its total, and then adds to that. */
    public static final class AddsToALargeCaptureThatItHasTaken implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            long[] curve = new long[5_000];
            curve[0] = 1;
            Deferred<long[]> total = data.range(0, 640)
                    .map(row -> row >= 5 && row < 25 ? curve : new long[0])
                    .reduce(new long[0], (a, b) -> {
                        if (a.length > 0 && b.length > 0) {
                            a[0] += b[0];
                        }
                        return a.length == 0 ? b : a;
                    });
            data.publish(results -> results.publish("value", "" + total.get()[0]), "value");
        }
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ChangesANewTotalThatEqualsACapture.class,
                ChangesAStartThatEqualsACapture.class,
                ChangesItsOwnArrayBesideAListThatAReportReads.class,
                ChangesItsHundredthArrayBesideASharedOne.class,
                SortsTheHeadOfItsOwnList.class,
                AddsToALargeCaptureThatItHasTaken.class
            })
    void whatNothingElseHoldsMayBeChanged(Class<? extends Program> program) {
        assertThat(Rehearsal.of(program).text("value")).isEqualTo("20");
    }

    public static final class ChangesASharedArrayAfterAHundredOfItsOwn implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            publishSum(data, Wide.sorted(data).map(row -> ++row.common[0]));
        }
    }

    record Shown(long id, Object numbers) {
        /** One row holds some numbers, and another a view of them. */
        @SuppressWarnings("unchecked")
        static void changeBehind(Wiring wiring, int kind) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            publishSum(
                    data,
                    data.range(0, 10)
                            .flatMap(id -> {
                                List<Long> list = new ArrayList<>(List.of(1L, 2L));
                                Long[] array = {1L};
                                Map<Long, Long> map = new TreeMap<>(Map.of(1L, 1L));
                                Object[] holderAndView = switch (kind) {
                                    case 0 -> new Object[] {list, list.subList(0, 1)};
                                    case 1 -> new Object[] {list, Collections.unmodifiableList(list.reversed())};
                                    case 2 -> new Object[] {array, Arrays.asList(array)};
                                    case 3 -> new Object[] {map, Collections.unmodifiableMap(map)};
                                    default -> new Object[] {map, map.keySet()};
                                };
                                return List.of(new Shown(id, holderAndView[0]), new Shown(id, holderAndView[1]));
                            })
                            .groupBy(Shown::id)
                            .map(group -> {
                                switch (group.value().getFirst().numbers) {
                                    case List<?> list -> ((List<Long>) list).set(0, 7L);
                                    case Map<?, ?> map -> ((Map<Long, Long>) map).put(7L, 7L);
                                    case Object array -> ((Long[]) array)[0] = 7L;
                                }
                                return 0L;
                            }));
        }
    }

    public static final class ChangesBehindASubList implements Program {
        @Override
        public void wire(Wiring wiring) {
            Shown.changeBehind(wiring, 0);
        }
    }

    public static final class ChangesBehindTwoViews implements Program {
        @Override
        public void wire(Wiring wiring) {
            Shown.changeBehind(wiring, 1);
        }
    }

    public static final class ChangesAnArrayBehindItsList implements Program {
        @Override
        public void wire(Wiring wiring) {
            Shown.changeBehind(wiring, 2);
        }
    }

    public static final class ChangesBehindAnUnmodifiableMap implements Program {
        @Override
        public void wire(Wiring wiring) {
            Shown.changeBehind(wiring, 3);
        }
    }

    public static final class ChangesAMapBehindItsKeys implements Program {
        @Override
        public void wire(Wiring wiring) {
            Shown.changeBehind(wiring, 4);
        }
    }

    record Book(List<Long> sums, List<Long> shown) {
        static Book of(long sum) {
            List<Long> sums = new ArrayList<>(List.of(sum));
            return new Book(sums, Collections.unmodifiableList(sums));
        }
    }

    public static final class ChangesATotalBehindItsView implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            publishSum(
                    data,
                    data.range(0, 10)
                            .reduceByKey(row -> row, Book::of, (a, _) -> a)
                            .map(total -> total.value().sums.set(0, 70L)));
        }
    }

    public static final class AddsToATotalBehindItsView implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            publishSum(
                    data,
                    data.range(0, 640)
                            .reduceByKey(row -> row % 2, Book::of, (a, b) -> {
                                a.sums.set(0, a.sums.getFirst() + b.sums.getFirst());
                                return a;
                            })
                            .map(total -> total.value().shown.getFirst()));
        }
    }

    @Test
    @OpenBug(name = "sent-values-differ-from-java", symptom = "what a plain loop gives")
    void aTotalsViewFollowsWhatTheReducerAdds() {
        Rehearsal run = Rehearsal.of(AddsToATotalBehindItsView.class);

        if (run.results().isEmpty()) {
            assertThat(run.outcome().report().toString()).contains("was changed");
        } else {
            assertThat(run.text("value")).as("what a plain loop gives").isEqualTo("204480");
        }
    }

    public static final class ChangesOneSideOfAListThatIsJoinedWithItself implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Dataset<long[]> rows = data.from(List.of(new long[] {1, 0}, new long[] {2, 0}));
            publishSum(data, rows.join(rows, row -> row[0], row -> row[0], (left, right) -> ++left[1] + right[1]));
        }
    }

    /** Only numbers reach the join. */
    public static final class ChangesItsOwnArrayBeforeItsListMeetsItself implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Dataset<long[]> rows = data.from(List.of(new long[] {1, 0}, new long[] {2, 0}));
            Dataset<Long> changed = rows.map(row -> row[0] + ++row[1] - 1);
            publishSum(data, changed.join(rows.map(row -> row[0]), id -> id, id -> id, (_, right) -> right));
        }
    }

    @Test
    @OpenBug(name = "sound-change-is-taken-for-shared", symptom = "the results of a sound run")
    void anArrayThatReachesNoJoinMayBeChanged() {
        Rehearsal run = Rehearsal.of(ChangesItsOwnArrayBeforeItsListMeetsItself.class);

        assertThat(run.results()).as("the results of a sound run").isNotEmpty();
        assertThat(run.text("value")).isEqualTo("3");
    }

    /** Each array is the total of two keys, which are far apart in one task's output. */
    private static void changeArraysThatComeAgain(Wiring wiring, int count) {
        Pipeline data = Pipeline.of(wiring).withWorkers(2);
        publishSum(
                data,
                data.range(0, 1)
                        .flatMap(_ -> {
                            long[][] arrays = new long[count][10_000];
                            List<Shown> rows = new ArrayList<>();
                            for (int at = 0; at < 2 * count; at++) {
                                rows.add(new Shown(at, arrays[at % count]));
                            }
                            return rows;
                        })
                        .reduceByKey(Shown::id, row -> (long[]) row.numbers, (a, _) -> a)
                        .map(total -> ++total.value()[0]));
    }

    public static final class ChangesTotalsThatSharedArraysMegabytesApart implements Program {
        @Override
        public void wire(Wiring wiring) {
            changeArraysThatComeAgain(wiring, 200);
        }
    }

    public static final class ChangesTotalsThatSharedArraysInOtherPieces implements Program {
        @Override
        public void wire(Wiring wiring) {
            changeArraysThatComeAgain(wiring, 500);
        }
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                ChangesASharedArrayAfterAHundredOfItsOwn.class,
                ChangesBehindASubList.class,
                ChangesBehindTwoViews.class,
                ChangesAnArrayBehindItsList.class,
                ChangesBehindAnUnmodifiableMap.class,
                ChangesAMapBehindItsKeys.class,
                ChangesATotalBehindItsView.class,
                ChangesOneSideOfAListThatIsJoinedWithItself.class,
                ChangesTotalsThatSharedArraysMegabytesApart.class,
                ChangesTotalsThatSharedArraysInOtherPieces.class
            })
    void whatIsSharedMayNot(Class<? extends Program> program) {
        Rehearsal run = Rehearsal.of(program);

        assertThat(run.results()).isEmpty();
        assertThat(run.outcome().report().toString()).contains("was changed");
    }

    /** It counts the calls whose second argument is one row with a copy of the table. */
    public static final class ReducesRowsThatReferToATable implements Program {
        record Priced(Map<Long, Long> table, long rows, long copies) {}

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Map<Long, Long> table = new TreeMap<>();
            for (long code = 0; code < 200; code++) {
                table.put(code, code);
            }
            publishSum(
                    data,
                    data.range(0, 6_400)
                            .reduceByKey(
                                    row -> row % 2,
                                    _ -> new Priced(table, 1, 0),
                                    (a, b) -> new Priced(
                                            a.table, a.rows + b.rows, a.copies + b.copies + copies(b, table)))
                            .map(total -> total.value().copies));
        }

        @SuppressWarnings("ReferenceEquality")
        private static int copies(Priced row, Map<Long, Long> table) {
            return row.rows == 1 && row.table != table ? 1 : 0;
        }
    }

    @Test
    void aTableThatEachRowRefersToIsNotCopiedForEach() {
        assertThat(Rehearsal.of(ReducesRowsThatReferToATable.class).text("value"))
                .isEqualTo("0");
    }

    /** Each task's {@code flatMap} makes a table, which its rows have in a list. The total is the number of rows that came with a copy. */
    public static final class ReducesRowsThatListATableOfTheirTask implements Program {
        record Priced(List<Map<Long, Long>> tables, Map<Long, Long> table, long rows, long copies) {}

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Dataset<Priced> rows = data.range(0, 1).flatMap(_ -> {
                Map<Long, Long> table = new TreeMap<>();
                for (long code = 0; code < 5_000; code++) {
                    table.put(code, code);
                }
                List<Priced> made = new ArrayList<>();
                for (int row = 0; row < 2_000; row++) {
                    made.add(new Priced(new ArrayList<>(List.of(table)), table, 1, 0));
                }
                return made;
            });
            publishSum(
                    data,
                    rows.reduceByKey(
                                    _ -> 0,
                                    row -> row,
                                    (a, b) -> new Priced(a.tables, a.table, a.rows + b.rows, a.copies + copies(b)))
                            .map(total -> total.value().copies));
        }

        /** A copy parts what a value holds twice. */
        @SuppressWarnings("ReferenceEquality")
        private static int copies(Priced row) {
            return row.tables.getFirst() == row.table ? 0 : 1;
        }
    }

    @Test
    void norIsOneThatATaskHasMade() {
        assertThat(Long.valueOf(
                        Rehearsal.of(ReducesRowsThatListATableOfTheirTask.class).text("value")))
                .isLessThan(100);
    }

    /** Every other call keeps the total. It counts the calls whose total has a copy of the table. */
    public static final class KeepsTheLatestRow implements Program {
        record Dated(Map<Long, Long> table, long day, long copies) {}

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            Map<Long, Long> table = new TreeMap<>();
            for (long code = 0; code < 200; code++) {
                table.put(code, code);
            }
            publishSum(
                    data,
                    data.range(0, 1)
                            .flatMap(_ -> LongStream.range(0, 2_000).boxed().toList())
                            .reduceByKey(_ -> 0, row -> new Dated(table, row / 2, 0), (a, b) -> later(a, b, table))
                            .map(total -> total.value().copies));
        }

        @SuppressWarnings("ReferenceEquality")
        private static Dated later(Dated a, Dated b, Map<Long, Long> table) {
            Dated later = b.day > a.day ? b : a;
            return new Dated(later.table, later.day, a.copies + (a.table == table ? 0 : 1));
        }
    }

    @Test
    void norOneThatTheReducerPassesOn() {
        assertThat(Long.valueOf(Rehearsal.of(KeepsTheLatestRow.class).text("value")))
                .isLessThan(100);
    }

    /** Each list is shared by two rows. One that the task had kept and watched could not be changed afterwards. */
    public static final class ReducesListsThatTwoRowsShare implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            publishSum(
                    data,
                    data.range(0, 1)
                            .flatMap(_ -> {
                                List<Long> first = new ArrayList<>(Collections.nCopies(100, 1L));
                                List<Shown> rows = new ArrayList<>();
                                for (int at = 0; at < 5_000; at++) {
                                    List<Long> list = at == 1 ? first : new ArrayList<>(first);
                                    rows.add(new Shown(0, list));
                                    rows.add(new Shown(0, list));
                                }
                                rows.add(new Shown(1, first));
                                return rows;
                            })
                            .filter(row -> row.id == 0 || ((List<?>) row.numbers).removeFirst() == null)
                            .reduceByKey(Shown::id, row -> (List<?>) row.numbers, (a, _) -> a)
                            .map(total -> (long) total.value().size()));
        }
    }

    @Test
    void butAListThatOnlyTwoRowsShareIsNotKeptToTheEnd() {
        assertThat(Rehearsal.of(ReducesListsThatTwoRowsShare.class).text("value"))
                .isEqualTo("100");
    }
}
