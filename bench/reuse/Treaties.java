package treaties;

import idem.api.Column;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Table;
import idem.api.TableWriter;
import idem.api.Wiring;
import idem.api.data.CoGroup;
import idem.api.data.Deferred;
import idem.api.data.Pipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;

/** Rolls up a book of treaties with the parallel collections. Each programme has an event loss table and three contracts. */
public final class Treaties implements Program {
    private static final int EVENTS = 25_000;
    private static final int YEARS = 250_000;
    private static final double EXPOSURE = 1e9;

    record Loss(int programme, int event, double mean) {}

    record Contract(int programme, double attachment, double limit) {}

    record Occurrences(int[] years, int[] events) {}

    @Override
    public void wire(Wiring wiring) {
        InputFile file = wiring.input().file("years.parquet");
        Pipeline data = Pipeline.of(wiring);
        Deferred<Occurrences> occurrences = data.broadcast(() -> {
            Table rows = Table.open(file);
            return new Occurrences(ints(rows, "year"), ints(rows, "event"));
        });
        Deferred<long[]> paid = data.read("losses.parquet", Loss.class)
                .coGroup(data.read("contracts.parquet", Contract.class), Loss::programme, Contract::programme)
                .map(programme -> simulate(programme, occurrences.get()))
                .reduce(new long[0], Treaties::add);
        data.publish(out -> out.publish("tail.txt", report(paid.get(), occurrences.get())), "tail.txt");
    }

    private static int[] ints(Table rows, String column) {
        return Arrays.stream(rows.longIntegers(column)).mapToInt(Math::toIntExact).toArray();
    }

    /** Returns what the programme's contracts pay for each occurrence. Its loss from one has a beta distribution. */
    private static long[] simulate(CoGroup<Integer, Loss, Contract> programme, Occurrences occurrences) {
        double[] means = new double[EVENTS];
        programme.left().forEach(loss -> means[loss.event] = loss.mean);
        var random = new SplittableRandom(programme.key());
        long[] paid = new long[occurrences.events.length];
        for (int at = 0; at < paid.length; at++) {
            double mean = means[occurrences.events[at]];
            if (mean > 0) {
                double lost = gamma(random, 2);
                double loss = EXPOSURE * lost / (lost + gamma(random, Math.max(1, 2 * EXPOSURE / mean - 2)));
                for (Contract contract : programme.right()) {
                    paid[at] += (long) Math.clamp(loss - contract.attachment, 0, contract.limit);
                }
            }
        }
        return paid;
    }

    /** Marsaglia and Tsang's method, for a shape of at least 1. */
    private static double gamma(SplittableRandom random, double shape) {
        double scale = shape - 1.0 / 3;
        while (true) {
            double normal = random.nextGaussian();
            double root = 1 + normal / Math.sqrt(9 * scale);
            double cube = root * root * root;
            if (root > 0 && Math.log(random.nextDouble()) < normal * normal / 2 + scale * (1 - cube + Math.log(cube))) {
                return scale * cube;
            }
        }
    }

    private static long[] add(long[] sum, long[] more) {
        if (sum.length == 0) {
            return more.clone();
        }
        for (int at = 0; at < sum.length; at++) {
            sum[at] += more[at];
        }
        return sum;
    }

    private static String report(long[] paid, Occurrences occurrences) {
        long[] years = new long[YEARS];
        for (int at = 0; at < paid.length; at++) {
            years[occurrences.years[at]] += paid[at];
        }
        Arrays.sort(years);
        return "1-in-200: " + years[YEARS - YEARS / 200] + "\n";
    }

    /** Writes the input. Its arguments are a folder, a seed, the number of programmes, the share of the contracts to edit, and a seed for that. */
    static final class Generator {
        public static void main(String[] arguments) throws IOException {
            Path folder = Files.createDirectories(Path.of(arguments[0]));
            var random = new Random(Long.parseLong(arguments[1]));
            var edits = new Random(Long.parseLong(arguments[4]));
            TableWriter years = TableWriter.of("years.parquet", Column.int32("year"), Column.int32("event"));
            for (int year : random.ints(8L * YEARS, 0, YEARS).sorted().toArray()) {
                years.add(year).add(random.nextInt(EVENTS)).endRow();
            }
            Column programmes = Column.int32("programme");
            TableWriter losses = TableWriter.of("losses.parquet", programmes, Column.int32("event"), Column.float64("mean"));
            TableWriter contracts =
                    TableWriter.of("contracts.parquet", programmes, Column.float64("attachment"), Column.float64("limit"));
            for (int programme = 0; programme < Integer.parseInt(arguments[2]); programme++) {
                for (int event = random.nextInt(5); event < EVENTS; event += 1 + random.nextInt(9)) {
                    losses.add(programme).add(event).add(1e6 * Math.exp(random.nextGaussian())).endRow();
                }
                for (int layer = 1; layer <= 3; layer++) {
                    double edit = edits.nextDouble() < Double.parseDouble(arguments[3]) ? 0.9 : 1;
                    contracts.add(programme).add(1e7 * layer * edit).add(1e7).endRow();
                }
            }
            Files.write(folder.resolve("years.parquet"), years.finish());
            Files.write(folder.resolve("losses.parquet"), losses.finish());
            Files.write(folder.resolve("contracts.parquet"), contracts.finish());
        }
    }
}
