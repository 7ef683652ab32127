package idem.workloads;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the main job's input. The order of the random draws is fixed, since {@link Expected} depends on it. */
public final class Generator {
    private static final int PERILS = 8;
    private static final int STEPS_PER_UNIT = 10_000;

    private static final double MOST_SURGE_SCALE = 1e13;

    private final Size size;
    private final Size.Portfolio portfolio;
    private final Random random;
    private final Map<String, byte[]> files = new TreeMap<>();

    private Generator(Size size, long seed) {
        this.size = size;
        this.portfolio = size.portfolio;
        this.random = new Random(seed);
    }

    /** Writes the four files into {@code folder}, which is created if need be. */
    public static void write(Size size, long seed, Path folder) throws IOException {
        write(inMemory(size, seed), folder);
    }

    public static void write(Map<String, byte[]> files, Path folder) throws IOException {
        Files.createDirectories(folder);
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
            Files.write(folder.resolve(file.getKey()), file.getValue());
        }
    }

    /** Returns the four files by name. */
    public static Map<String, byte[]> inMemory(Size size, long seed) {
        Generator generator = new Generator(size, seed);
        double[] positions = generator.policies();
        generator.books();
        generator.events(positions);
        generator.settings(seed);
        return generator.files;
    }

    private double[] policies() {
        Lottery region = new Lottery(random, portfolio.regions, 0.5);
        Lottery book = new Lottery(random, portfolio.books, 0.6);
        double[] positions = IntStream.range(0, portfolio.policies)
                .mapToLong(_ -> (long) region.draw() * STEPS_PER_UNIT + random.nextInt(STEPS_PER_UNIT))
                .mapToDouble(steps -> (double) steps / STEPS_PER_UNIT)
                .sorted()
                .toArray();
        table(
                "policies.csv",
                "policy,book,position,value,fragility,deductible,limit,annual_limit",
                positions.length,
                id -> {
                    long value = (long) spread(2e6, 1.0);
                    return List.of(
                            id,
                            book.draw(),
                            positions[id],
                            value,
                            onGrid(spread(1, 0.3)),
                            value / 100,
                            value / 2,
                            value * 6 / 10);
                });
        return positions;
    }

    private void books() {
        table("books.csv", "book,attachment,occurrence_limit,annual_limit,share", portfolio.books, id -> {
            long attachment = (long) spread(1e6, 0.7);
            return List.of(id, attachment, 3 * attachment, 6 * attachment, onGrid(0.1 + 0.8 * random.nextDouble()));
        });
    }

    /** Each event falls on some policy, so the busiest regions are struck the most. */
    private void events(double[] policyPositions) {
        Lottery peril = new Lottery(random, PERILS, 1.0);
        int[] years = random.ints(size.events, 0, size.years).toArray();
        Arrays.sort(years);
        double typicalRadius = 0.4 * portfolio.policiesPerEvent * portfolio.regions / portfolio.policies;
        table(
                "events.csv",
                "event,year,peril,position,radius,severity",
                years.length,
                id -> List.of(
                        id,
                        years[id],
                        peril.draw(),
                        policyPositions[random.nextInt(policyPositions.length)],
                        onGrid(0.01 + spread(typicalRadius, 0.6)),
                        onGrid(spread(0.5, 0.6))));
    }

    private void settings(long seed) {
        double surgeScale = 1e5 * portfolio.policiesPerEvent * size.events / size.years * portfolio.yearsPerPeriod;
        List<List<?>> rows = List.of(
                List.of("seed", seed),
                List.of("years", size.years),
                List.of("years_per_period", portfolio.yearsPerPeriod),
                List.of("samples", size.samples),
                List.of("perils", PERILS),
                List.of("regions", portfolio.regions),
                List.of("surge_scale", (long) Math.min(surgeScale, MOST_SURGE_SCALE)));
        table("settings.csv", "key,value", rows.size(), rows::get);
    }

    private double spread(double median, double sigma) {
        return spread(random, median, sigma);
    }

    /** Draws from a log-normal distribution. */
    static double spread(Random random, double median, double sigma) {
        return median * StrictMath.exp(sigma * random.nextGaussian());
    }

    static double onGrid(double value) {
        return (double) Math.round(value * STEPS_PER_UNIT) / STEPS_PER_UNIT;
    }

    private void table(String file, String header, int rows, IntFunction<List<?>> row) {
        StringBuilder text = new StringBuilder(header).append('\n');
        for (int id = 0; id < rows; id++) {
            text.append(row.apply(id).stream().map(String::valueOf).collect(Collectors.joining(",", "", "\n")));
        }
        files.put(file, text.toString().getBytes(StandardCharsets.US_ASCII));
    }
}
