package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.common.collect.MinMaxPriorityQueue;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeBasedTable;
import com.google.common.collect.TreeMultiset;
import com.google.common.collect.TreeRangeMap;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import idem.corpus.Scenario;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.io.StringReader;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Currency;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.math3.distribution.BetaDistribution;
import org.apache.commons.math3.distribution.EnumeratedIntegerDistribution;
import org.apache.commons.math3.distribution.EnumeratedRealDistribution;
import org.apache.commons.math3.distribution.GammaDistribution;
import org.apache.commons.math3.distribution.LogNormalDistribution;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.commons.math3.distribution.PoissonDistribution;
import org.apache.commons.math3.linear.CholeskyDecomposition;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.random.ISAACRandom;
import org.apache.commons.math3.random.JDKRandomGenerator;
import org.apache.commons.math3.random.MersenneTwister;
import org.apache.commons.math3.random.RandomDataGenerator;
import org.apache.commons.math3.random.RandomGenerator;
import org.apache.commons.math3.random.SobolSequenceGenerator;
import org.apache.commons.math3.random.Well19937c;
import org.apache.commons.math3.random.Well44497b;
import org.apache.commons.math3.random.Well512a;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.apache.commons.math3.stat.descriptive.SummaryStatistics;
import org.apache.commons.math3.util.CombinatoricsUtils;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.PoissonSampler;
import org.apache.commons.rng.sampling.distribution.ZigguratSampler;
import org.apache.commons.rng.simple.RandomSource;
import org.apache.commons.statistics.descriptive.DoubleStatistics;
import org.apache.commons.statistics.descriptive.Quantile;
import org.apache.commons.statistics.descriptive.Statistic;
import org.apache.commons.statistics.distribution.ParetoDistribution;
import org.apache.commons.statistics.distribution.TDistribution;
import org.ejml.simple.SimpleMatrix;
import org.json.JSONObject;

/**
 * Ordinary uses of the libraries that modellers know. Each waits while it holds the library's objects, so that they are
 * snapshotted. A number that comes through {@code Math.exp} or the like is rounded, as Idem uses {@code StrictMath}.
 */
public final class Uses {
    private Uses() {}

    public static final class ZigguratDraws extends Scenario {
        @Override
        public Object compute() {
            var split = new SplittableRandom(pause(1));
            var classic = new Random(2);
            return IntStream.range(0, 200_000)
                    .mapToDouble(_ -> split.nextGaussian()
                            + split.nextGaussian(1, 2)
                            + split.nextExponential()
                            + classic.nextGaussian()
                            + classic.nextGaussian(1, 2)
                            + classic.nextExponential())
                    .sum();
        }
    }

    public static final class GsonTree extends Scenario {
        @Override
        public Object compute() {
            JsonObject terms = JsonParser.parseString("{\"limits\":[5,7.5],\"name\":\"A\"}")
                    .getAsJsonObject();
            terms.addProperty(
                    "sum", terms.getAsJsonArray("limits").get(pause(1)).getAsDouble() + 1);
            return terms.keySet() + " " + terms;
        }
    }

    public static final class OrgJsonTree extends Scenario {
        @Override
        public Object compute() {
            JSONObject terms = new JSONObject("{\"limits\":[5,7.5]}");
            return terms.put("sum", terms.getJSONArray("limits").getDouble(pause(1)) + 1)
                    .getDouble("sum");
        }
    }

    /** Its direction numbers are a resource of the library's. */
    public static final class SobolSequence extends Scenario {
        @Override
        public Object compute() {
            return Arrays.toString(new SobolSequenceGenerator(3).skipTo(pause(5)));
        }
    }

    /** Multiples of 64 collide, so that the JDK makes a tree of their bucket. */
    public static final class CommonsMathSamples extends Scenario {
        private static final EnumeratedRealDistribution CONSTANT =
                new EnumeratedRealDistribution(new double[] {900, 10, 250, 10, 40, 7000});

        @Override
        public Object compute() {
            int[] counts = new int[40];
            Arrays.setAll(counts, i -> i * 7 % 31 * 64);
            var whole = new EnumeratedIntegerDistribution(new Well512a(1), counts);
            var real = new EnumeratedRealDistribution(
                    new Well512a(2), Arrays.stream(counts).asDoubleStream().toArray());
            var weighted = new EnumeratedRealDistribution(new double[] {3, 1, 2}, new double[] {1, 1, 1});
            pause(0);
            return List.of(
                    Arrays.toString(whole.sample(12)),
                    Arrays.toString(real.sample(12)),
                    real.getNumericalVariance(),
                    CONSTANT.inverseCumulativeProbability(0.5),
                    weighted.inverseCumulativeProbability(0.5));
        }
    }

    /** Its iterator follows the elements that a removal moves by their identity, which equal boxes share in Idem. */
    public static final class GuavaMinMaxQueue extends Scenario {
        @Override
        public Object compute() {
            List<Integer> left = new ArrayList<>();
            for (int step = 3; step < 9; step++) {
                MinMaxPriorityQueue<Integer> queue = MinMaxPriorityQueue.create();
                for (int i = 0; i < 24; i++) {
                    queue.add(1000 + i * step % 29 % 7);
                }
                queue.removeIf(number -> number % 3 == 0);
                pause(0);
                while (!queue.isEmpty()) {
                    left.add(queue.removeFirst());
                }
            }
            return left;
        }
    }

    private static String rounded(double value) {
        return String.format(Locale.ROOT, "%.10g", value);
    }

    public static final class MathGenerators extends Scenario {
        @Override
        public Object compute() {
            List<Object> drawn = new ArrayList<>();
            for (RandomGenerator random : List.of(
                    new MersenneTwister(1),
                    new Well19937c(2),
                    new Well512a(3L),
                    new Well44497b(4),
                    new ISAACRandom(5))) {
                drawn.add(random.nextInt(pause(1000)) + " " + random.nextGaussian());
            }
            drawn.add(CombinatoricsUtils.stirlingS2(9, pause(3)));
            drawn.add(new RandomDataGenerator(new Well19937c(6)).nextPoisson(70));
            return drawn;
        }
    }

    public static final class MathOnTheJdksGenerator extends Scenario {
        @Override
        public Object compute() {
            RandomGenerator random = new JDKRandomGenerator(7);
            return random.nextInt(pause(1000)) + " " + random.nextGaussian();
        }
    }

    public static final class MathDistributions extends Scenario {
        @Override
        public Object compute() {
            RandomGenerator random = new Well19937c(1);
            var reseeded = new LogNormalDistribution(1, 2);
            reseeded.reseedRandomGenerator(pause(3));
            return List.of(
                    new NormalDistribution(0, 1).inverseCumulativeProbability(0.995),
                    new BetaDistribution(2, 5).inverseCumulativeProbability(0.3),
                    new GammaDistribution(random, 2, pause(3)).sample(),
                    new PoissonDistribution(random, 90, 1e-12, 1000).sample(),
                    reseeded.sample());
        }
    }

    public static final class MathStatistics extends Scenario {
        @Override
        public Object compute() {
            var all = new DescriptiveStatistics();
            var summary = new SummaryStatistics();
            for (int i = 1; i < 30; i++) {
                all.addValue(i * i % 17);
                summary.addValue(i);
            }
            var matrix = MatrixUtils.createRealMatrix(new double[][] {{pause(4), 1}, {1, 3}});
            return List.of(
                    all.getMean(),
                    all.getPercentile(95),
                    all.getSkewness(),
                    all.toString(),
                    summary.getVariance(),
                    new CholeskyDecomposition(matrix).getL().getEntry(1, 1));
        }
    }

    public static final class Rng extends Scenario {
        @Override
        public Object compute() {
            List<Object> drawn = new ArrayList<>();
            for (RandomSource source :
                    List.of(RandomSource.XO_RO_SHI_RO_128_PP, RandomSource.MT, RandomSource.L64_X128_MIX)) {
                UniformRandomProvider random = source.create(42L);
                drawn.add(random.nextInt(pause(1000)));
                drawn.add(rounded(ZigguratSampler.NormalizedGaussian.of(random).sample()));
                drawn.add(PoissonSampler.of(random, 80).sample());
            }
            drawn.add(RandomSource.TWO_CMRES_SELECT.create(7, 1, 2).nextLong());
            return drawn;
        }
    }

    public static final class Statistics extends Scenario {
        @Override
        public Object compute() {
            double[] values = {3, 1, 4, 1, 5, 9, 2, 6};
            var statistics = DoubleStatistics.of(EnumSet.of(Statistic.MEAN, Statistic.VARIANCE), values);
            var tail = ParetoDistribution.of(1, pause(3));
            return List.of(
                    statistics.getAsDouble(Statistic.VARIANCE),
                    Quantile.withDefaults().evaluate(values, 0.9),
                    rounded(tail.survivalProbability(7)),
                    rounded(TDistribution.of(5).inverseCumulativeProbability(0.99)));
        }
    }

    public static final class Csv extends Scenario {
        private static final CSVFormat FORMAT = CSVFormat.DEFAULT
                .builder()
                .setHeader()
                .setSkipHeaderRecord(true)
                .get();

        @Override
        public Object compute() throws IOException {
            StringBuilder text = new StringBuilder();
            try (var printer = new CSVPrinter(text, CSVFormat.RFC4180);
                    var parser = FORMAT.parse(new StringReader("name,loss\n\"Smith, J\",12\nLee,7\n"))) {
                for (CSVRecord row : parser) {
                    printer.printRecord(row.get("name"), pause(Integer.parseInt(row.get("loss"))), row.toMap());
                }
            }
            return text.toString().replace("\r\n", ";");
        }
    }

    public static final class GuavaImmutables extends Scenario {
        private static final ImmutableMap<String, Integer> LIMITS = ImmutableMap.of("wind", 3, "flood", 5, "quake", 8);

        @Override
        public Object compute() {
            ImmutableSet<String> perils = ImmutableSet.of("hail", "wind", "fire");
            ImmutableList<Integer> limits = ImmutableList.sortedCopyOf(LIMITS.values());
            pause(0);
            return List.of(
                    Sets.union(perils, LIMITS.keySet()),
                    Lists.partition(limits.reverse(), 2),
                    ImmutableSortedMap.copyOf(LIMITS),
                    LIMITS.entrySet().stream().map(Object::toString).collect(ImmutableList.toImmutableList()));
        }
    }

    public static final class GuavaCollections extends Scenario {
        @Override
        public Object compute() {
            ArrayListMultimap<Integer, String> byLength = ArrayListMultimap.create();
            TreeMultiset<String> counts = TreeMultiset.create();
            TreeBasedTable<String, Integer, Double> table = TreeBasedTable.create();
            HashBiMap<String, Integer> numbers = HashBiMap.create();
            TreeRangeMap<Integer, String> bands = TreeRangeMap.create();
            for (String word : Splitter.on(',').trimResults().split("a, bb, a, ccc")) {
                byLength.put(pause(word.length()), word);
                counts.add(word);
                table.put(word, 1, 0.5);
                numbers.put(word, word.length());
                bands.put(Range.closedOpen(word.length(), 9), word);
            }
            return Joiner.on('|').join(byLength, counts, table, numbers.inverse(), bands);
        }
    }

    public static final class GuavaPreconditions extends Scenario {
        @Override
        public Object compute() {
            try {
                Preconditions.checkArgument(pause(1) < 0, "%s is above %s", "the limit", 0);
                return "passed";
            } catch (IllegalArgumentException e) {
                return Preconditions.checkNotNull(e.getMessage());
            }
        }
    }

    public static final class Fastutil extends Scenario {
        @Override
        public Object compute() {
            var losses = new Int2DoubleOpenHashMap();
            var names = new Object2IntOpenHashMap<String>();
            var seen = new LongOpenHashSet();
            var list = new DoubleArrayList();
            for (int i = 0; i < 40; i++) {
                losses.addTo(i % 7, i);
                names.addTo("n" + i % 5, 1);
                seen.add(i * 31L % 11);
                list.add(i * 13 % 17);
            }
            int[] order = {5, pause(3), 9, 1};
            IntArrays.quickSort(order);
            list.sort(null);
            list.elements()[0] = -1;
            return List.of(losses, names, seen, list, list.doubleStream().sum(), Arrays.toString(order));
        }
    }

    public static final class Ejml extends Scenario {
        @Override
        public Object compute() {
            var a = new SimpleMatrix(new double[][] {{4, 1, 0}, {1, 3, 1}, {0, 1, 2}});
            var b = new SimpleMatrix(new double[] {1, 2, pause(3)});
            return List.of(
                    a.solve(b).get(0),
                    a.mult(a.transpose()).invert().trace(),
                    a.determinant(),
                    a.svd().getSingleValue(0),
                    a.eig().getEigenvalue(0).real);
        }
    }

    public static final class Digests extends Scenario {
        @Override
        public Object compute() throws NoSuchAlgorithmException {
            List<String> hashes = new ArrayList<>();
            for (String algorithm : List.of("MD5", "SHA-1", "SHA-256", "sha-512", "SHA3-256")) {
                MessageDigest digest = MessageDigest.getInstance(algorithm);
                digest.update("claims".repeat(50).getBytes(UTF_8));
                digest.update((byte) pause(7));
                hashes.add(HexFormat.of().formatHex(digest.digest()));
            }
            return hashes;
        }
    }

    public static final class Currencies extends Scenario {
        @Override
        public Object compute() {
            Currency yen = Currency.getInstance("JPY");
            Currency pound = Currency.getInstance(Locale.UK);
            pause(0);
            return List.of(yen, yen.getDefaultFractionDigits(), pound.getNumericCode(), pound.getSymbol(Locale.UK));
        }
    }

    public static final class TableBesideLocalArray extends Scenario {
        private static final double[] RATES = {0.1, 0.2};
        private static final double[][] FACTORS = {{1, 2}, {3, 4}};
        private static final List<double[]> CURVES = List.of(RATES, new double[] {5, 6});

        private final double[][] totals = new double[2][2];

        @Override
        public Object compute() {
            double[][] scratch = {new double[2], new double[2]};
            double[][] factors = FACTORS.clone();
            List<double[]> rows = new ArrayList<>();
            rows.add(new double[2]);
            for (int i = 0; i < 2; i++) {
                scratch[i][0] = factors[i][1];
                totals[i][0] = scratch[i][0] * Arrays.stream(RATES).sum();
                totals[i][1] = CURVES.get(i)[pause(1)]
                        + Arrays.stream(FACTORS).mapToDouble(row -> row[0]).sum();
                rows.getFirst()[i] = totals[i][0];
            }
            return Arrays.deepToString(totals) + Arrays.toString(rows.getFirst()) + Arrays.deepToString(FACTORS);
        }
    }
}
