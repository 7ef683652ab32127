package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Range;
import com.google.common.collect.Streams;
import com.google.common.primitives.UnsignedBytes;
import idem.corpus.Scenario;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.math3.random.RandomAdaptor;
import org.apache.commons.math3.random.Well512a;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.apache.commons.math3.stat.descriptive.rank.Percentile;
import org.apache.commons.rng.simple.JDKRandomBridge;
import org.apache.commons.rng.simple.RandomSource;
import org.ejml.simple.SimpleMatrix;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.slf4j.MDC;
import org.slf4j.MarkerFactory;

/** What {@code docs/libraries.md} says fails when it is reached must not give some other answer than plain Java's. */
class LibraryLimitsTest {
    static Stream<Class<? extends Scenario>> limits() {
        return Stream.of(LibraryLimitsTest.class.getClasses()).map(limit -> limit.asSubclass(Scenario.class));
    }

    @ParameterizedTest
    @MethodSource("limits")
    void haltsAndSaysWhy(Class<? extends Scenario> limit) {
        assertThat(LibrariesTest.endOf(LibrariesTest.check(limit)))
                .as(limit.getSimpleName())
                .contains("halted", "can't run in Idem");
    }

    public static final class Adaptor extends Scenario {
        @Override
        public Object compute() {
            return new RandomAdaptor(new Well512a(1)).nextInt();
        }
    }

    public static final class OwnPercentile extends Scenario {
        @Override
        public Object compute() {
            var statistics = new DescriptiveStatistics(new double[] {1, 2, 3});
            statistics.setPercentileImpl(new Percentile());
            return statistics.getPercentile(50);
        }
    }

    public static final class Philox extends Scenario {
        @Override
        public Object compute() {
            return RandomSource.PHILOX_4X64.create(1L).nextLong();
        }
    }

    public static final class Bridge extends Scenario {
        @Override
        public Object compute() {
            return new JDKRandomBridge(RandomSource.MT, 1L).nextInt();
        }
    }

    public static final class SavedState extends Scenario {
        @Override
        public Object compute() {
            return RandomSource.JDK.create(1L).saveState();
        }
    }

    public static final class CountedBytes extends Scenario {
        @Override
        public Object compute() throws IOException {
            try (CSVParser parser = CSVParser.builder()
                    .setReader(new StringReader("a\nb\n"))
                    .setCharset(StandardCharsets.UTF_8)
                    .setTrackBytes(true)
                    .get()) {
                return parser.getRecords().getLast().getBytePosition();
            }
        }
    }

    public static final class KeepingLast extends Scenario {
        @Override
        public Object compute() {
            return ImmutableMap.builder().put(1, 2).put(3, 4).put(1, 5).buildKeepingLast();
        }
    }

    public static final class UnboundedRange extends Scenario {
        @Override
        public Object compute() {
            return Range.atLeast(1).hashCode();
        }
    }

    public static final class Zip extends Scenario {
        @Override
        public Object compute() {
            return Streams.zip(Stream.of(1), Stream.of(2), Integer::sum).toList();
        }
    }

    public static final class UnsignedOrder extends Scenario {
        @Override
        public Object compute() {
            return UnsignedBytes.lexicographicalComparator().compare(new byte[] {1}, new byte[] {-1});
        }
    }

    public static final class ParallelSort extends Scenario {
        @Override
        public Object compute() {
            int[] numbers = new int[100_000];
            IntArrays.parallelQuickSort(numbers);
            return numbers[0];
        }
    }

    public static final class Context extends Scenario {
        @Override
        public Object compute() {
            MDC.put("key", "value");
            return String.valueOf(MDC.get("key"));
        }
    }

    public static final class Marker extends Scenario {
        @Override
        public Object compute() {
            return MarkerFactory.getMarker("audit").getName();
        }
    }

    public static final class PrintedMatrix extends Scenario {
        @Override
        public Object compute() {
            return SimpleMatrix.identity(2).toString();
        }
    }
}
