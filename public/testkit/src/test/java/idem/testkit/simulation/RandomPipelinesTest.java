package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Input;
import idem.api.data.Fn;
import idem.reference.Rehearsal;
import idem.testkit.simulation.RandomPipelines.Draw;
import idem.testkit.simulation.RandomPipelines.Row;
import idem.testkit.simulation.RandomPipelines.Rows;
import idem.verifier.MemoryInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random pipeline gives what the JDK's streams do, or fails because something shared was changed. A sound one never fails. The
 * reference runs the collections' own code, so it can't be the judge. {@code -Didem.seeds=N} tries more seeds.
 */
class RandomPipelinesTest {
    private static final int PIPELINES = 60;

    /** A hot key among so many has several segments in a join. */
    private static final int MOST_ROWS = 200_000;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("idem.seeds", 4));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void eachGivesPlainJavasAnswerOrFailsWithTheCause(long seed) {
        Rehearsal run = Rehearsal.of(RandomPipelines.class, settings(seed, PIPELINES, MOST_ROWS));

        List<String> wrong = new ArrayList<>();
        int sound = 0;
        for (int number = 0; number < PIPELINES; number++) {
            var draw = new Draw(RandomPipelines.seedOf(seed, number), MOST_ROWS, new InPlainJava());
            String expected = "" + draw.total().get();
            String name = "total-" + number;
            sound += draw.isSound ? 1 : 0;
            if (run.results().containsKey(name) ? !run.text(name).equals(expected) : draw.isSound) {
                wrong.add(name + (run.results().containsKey(name) ? " is wrong: " : " failed: ") + draw.steps);
            }
        }
        assertThat(wrong).isEmpty();
        assertThat(sound).isBetween(PIPELINES / 4, PIPELINES * 9 / 10);
        assertThat(run.outcome().failures())
                .isNotEmpty()
                .allSatisfy(failure -> assertThat(failure.toString()).contains("was changed"));
    }

    /** What was shared, and what has changed, must not depend on whether a task or a worker was restored meanwhile. */
    @Test
    void theEngineAgreesWithTheReferenceThroughRestores() {
        Subject subject = new Workload(RandomPipelines.class, settings(7, 12, 40), "").subject();

        assertThat(subject.results()).hasSizeBetween(1, 11);
        assertThat(Simulation.runWithRoundTrips(subject).violations()).isEmpty();
    }

    private static Input settings(long seed, int pipelines, int mostRows) {
        return MemoryInput.ofText(Map.of(
                "settings.csv", "key,value\nseed,%d\npipelines,%d\nrows,%d\n".formatted(seed, pipelines, mostRows)));
    }

    private static final class InPlainJava implements RandomPipelines.Sources {
        @Override
        public Rows range(int count, Fn<Long, Row> function) {
            return new InStream(LongStream.range(0, count).mapToObj(function::apply));
        }

        @Override
        public Rows from(List<Row> rows) {
            return new InStream(rows.stream());
        }

        @Override
        public Fn.Source<long[][]> broadcast(long[][] table) {
            return () -> table;
        }
    }

    private record InStream(Stream<Row> rows) implements Rows {
        @Override
        public Rows map(Fn<Row, Row> function) {
            return new InStream(rows.map(function::apply));
        }

        @Override
        public Rows filter(Fn<Row, Boolean> test) {
            return new InStream(rows.filter(test::apply));
        }

        @Override
        public Rows flatMap(Fn<Row, List<Row>> function) {
            return new InStream(rows.flatMap(row -> function.apply(row).stream()));
        }

        @Override
        public Rows sorted() {
            return new InStream(rows.sorted(Comparator.comparingInt(Row::key)));
        }

        @Override
        public Rows grouped(Fn<List<Row>, List<Row>> function) {
            return new InStream(byKey().values().stream().flatMap(group -> function.apply(group).stream()));
        }

        @Override
        public Rows coGrouped(Rows right, Fn.Binary<List<Row>, List<Row>, List<Row>> function) {
            Map<Integer, List<Row>> lefts = byKey();
            Map<Integer, List<Row>> rights = ((InStream) right).byKey();
            Set<Integer> keys = new LinkedHashSet<>(lefts.keySet());
            keys.addAll(rights.keySet());
            return new InStream(keys.stream()
                    .flatMap(
                            key -> function
                                    .apply(
                                            lefts.getOrDefault(key, new ArrayList<>()),
                                            rights.getOrDefault(key, List.of()))
                                    .stream()));
        }

        @Override
        public Rows joined(Rows right, boolean keepsUnmatched, Fn.Binary<Row, Row, Row> function) {
            Map<Integer, List<Row>> rights = ((InStream) right).byKey();
            return new InStream(rows.toList().stream()
                    .flatMap(left -> keepsUnmatched && !rights.containsKey(left.key())
                            ? Stream.of(left)
                            : rights.getOrDefault(left.key(), List.of()).stream()
                                    .map(match -> function.apply(left, match))));
        }

        @Override
        public Rows reducedByKey(Fn.Binary<Row, Row, Row> reducer) {
            Map<Integer, Row> totals = new LinkedHashMap<>();
            rows.forEach(row -> totals.merge(row.key(), row.with(row.cell().clone()), RandomPipelines::sum));
            return new InStream(totals.values().stream());
        }

        @Override
        public Fn.Source<Long> reduced(Fn.Binary<Row, Row, Row> reducer) {
            return () -> RandomPipelines.digest(rows.reduce(new Row(0, 0, new long[1]), reducer::apply));
        }

        @Override
        public Fn.Source<Long> collected() {
            return () -> rows.mapToLong(RandomPipelines::digest).sum();
        }

        @Override
        public Fn.Source<Long> listed() {
            return new InStream(rows.toList().stream()).collected();
        }

        private Map<Integer, List<Row>> byKey() {
            return rows.collect(Collectors.groupingBy(Row::key, LinkedHashMap::new, Collectors.toList()));
        }
    }
}
