package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Dataset;
import idem.api.data.Deferred;
import idem.api.data.Pipeline;
import idem.reference.Rehearsal;
import idem.verifier.MemoryInput;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What is too large for one worker or task is taken in passes or in pieces, with the outcome of a plain loop. */
class LargeCollectionsTest {
    private static final long PLENTY = 1L << 30;

    /** The numbers from {@code from} up to {@code to}, of which {@code to} is -1 if they were not all there in order. */
    record Span(long from, long to) {
        static Deferred<Span> of(Dataset<Long> numbers) {
            return numbers.map(number -> new Span(number, number + 1))
                    .reduce(
                            new Span(0, 0),
                            (first, second) -> new Span(first.from, first.to == second.from ? second.to : -1));
        }
    }

    abstract static class WithMemory implements Program {
        abstract Deferred<?> describe(Pipeline data);

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2).withMemory(wiring.setting("memory", 0L));
            Deferred<?> value = describe(data);
            data.publish(results -> results.publish("value", "" + value.get()), "value");
        }
    }

    public static final class Masks extends WithMemory {
        @Override
        Deferred<?> describe(Pipeline data) {
            return data.range(0, 400)
                    .map(id -> {
                        BitSet mask = new BitSet();
                        mask.set((int) (80_000 + id));
                        return mask;
                    })
                    .groupBy(BitSet::length)
                    .count();
        }
    }

    @Test
    void bitSetsCountAgainstTheMemory() {
        Rehearsal run = rehearse(Masks.class, 1 << 20);

        assertThat(run.text("value")).isEqualTo("400");
        assertThat(requests(run, "Worker.load")).as("4 MB take several passes").isGreaterThanOrEqualTo(2 * 4);
    }

    /** The join leaves all its rows in one block, and the sort's key is the same in all. */
    public static final class SortsAHotJoin extends WithMemory {
        static final int ROWS = 1_200_000;

        @Override
        Deferred<?> describe(Pipeline data) {
            Dataset<Long> sorted = data.range(0, ROWS)
                    .join(data.range(0, 1), _ -> 0L, key -> key, (left, _) -> left)
                    .sortBy(_ -> 0);
            Deferred<Span> span = Span.of(sorted);
            // A task's count of identity hashes begins at 1.
            Deferred<Integer> largestTask = sorted.map(_ -> Claims.nextNumber()).reduce(0, Math::max);
            return data.broadcast(() -> span.get() + " " + (largestTask.get() < ROWS / 2));
        }
    }

    @Test
    void aSortNeitherHoldsAHotJoinsBlockNorGivesItToOneTask() {
        Rehearsal held = rehearse(SortsAHotJoin.class, PLENTY);
        Rehearsal streamed = rehearse(SortsAHotJoin.class, 16 << 20);

        assertThat(held.text("value"))
                .isEqualTo(new Span(0, SortsAHotJoin.ROWS) + " true")
                .isEqualTo(streamed.text("value"));
        assertThat(requests(held, "Worker.stream")).isZero();
        assertThat(requests(streamed, "Worker.stream")).isPositive();
    }

    record Wide(long id, long[] cells) {}

    static Iterable<Wide> wide(long from, long to) {
        return () -> LongStream.range(from, to)
                .mapToObj(id -> new Wide(id, new long[1_000]))
                .iterator();
    }

    /** The middle one of its three tasks makes 80 MB. */
    static Dataset<Wide> fannedOut(Pipeline data) {
        long[] ends = {0, 5, 10_005, 10_010};
        return data.range(0, 3).flatMap(part -> wide(ends[part.intValue()], ends[part.intValue() + 1]));
    }

    public static final class FansOut extends WithMemory {
        @Override
        Deferred<?> describe(Pipeline data) {
            Deferred<Span> sorted = Span.of(fannedOut(data).sortBy(_ -> 0).map(Wide::id));
            Deferred<Long> keys = fannedOut(data)
                    .reduceByKey(Wide::id, Wide::cells, (first, _) -> first)
                    .count();
            return data.broadcast(() -> sorted.get() + " " + keys.get());
        }
    }

    @Test
    void whatAFlatMapMakesOfOneElementIsSentInPieces() {
        Rehearsal run = rehearse(FansOut.class, PLENTY);

        assertThat(run.text("value")).isEqualTo(new Span(0, 10_010) + " 10010");
        assertThat(run.outcome().histories())
                .filteredOn(history -> history.name().endsWith("-sample1-0"))
                .singleElement()
                .satisfies(worker -> assertThat(worker.served())
                        .as("a request for each piece")
                        .isGreaterThan(10));
    }

    public static final class ChangesWhatCameInPieces extends WithMemory {
        @Override
        Deferred<?> describe(Pipeline data) {
            return fannedOut(data).sortBy(Wide::id).map(row -> ++row.cells[0]).count();
        }
    }

    @Test
    void nobodyKnowsWhatThoseShareSoNoneMayBeChanged() {
        assertThat(run(ChangesWhatCameInPieces.class, PLENTY).outcome().report().toString())
                .contains("flatMap made too many to tell");
    }

    /** A map of the total's has a key that counts how often it is hashed, which each copy of the map does. */
    public static final class KeepsASmallPartInALargeTotal extends WithMemory {
        record Counted(int[] hashings) {
            @Override
            public int hashCode() {
                hashings[0]++;
                return 0;
            }

            @Override
            public boolean equals(Object other) {
                return other instanceof Counted;
            }
        }

        record Summary(Map<Counted, long[]> histogram, long[] latest) {}

        static Summary add(Summary first, Summary second) {
            return new Summary(
                    !first.histogram.isEmpty()
                            ? first.histogram
                            : !second.histogram.isEmpty()
                                    ? second.histogram
                                    : Map.of(new Counted(new int[1]), new long[1_000]),
                    second.latest);
        }

        @Override
        Deferred<?> describe(Pipeline data) {
            Deferred<Summary> total = data.range(0, 1)
                    .flatMap(_ -> Collections.nCopies(1_000, 0))
                    .map(_ -> new Summary(Map.of(), new long[1]))
                    .reduce(new Summary(Map.of(), new long[0]), KeepsASmallPartInALargeTotal::add);
            return data.broadcast(
                    () -> total.get().histogram.keySet().iterator().next().hashings[0]);
        }
    }

    @Test
    void aLargeTotalIsNotCopiedForEachElement() {
        assertThat(Integer.parseInt(
                        rehearse(KeepsASmallPartInALargeTotal.class, PLENTY).text("value")))
                .isBetween(1, 100);
    }

    private static long requests(Rehearsal run, String method) {
        return run.outcome().requestsByMethod().getOrDefault(method, 0L);
    }

    private static Rehearsal run(Class<? extends Program> program, long memoryBytes) {
        return Rehearsal.of(
                program, MemoryInput.ofText(Map.of("settings.csv", "key,value\nmemory," + memoryBytes + "\n")));
    }

    private static Rehearsal rehearse(Class<? extends Program> program, long memoryBytes) {
        Rehearsal run = run(program, memoryBytes);
        assertThat(run.outcome().reportWithTraces()).isEmpty();
        return run;
    }
}
