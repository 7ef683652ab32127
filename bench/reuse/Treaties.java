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

    record Loss(int programme, int event, double mean) {}

    record Contract(int programme, double attachment, double limit) {}

    record Occurrences(long[] years, long[] events) {}

    @Override
    public void wire(Wiring wiring) {
        InputFile file = wiring.input().file("years.parquet");
        Pipeline data = Pipeline.of(wiring);
        Deferred<Occurrences> occurrences = data.broadcast(() -> {
            Table rows = Table.open(file);
            return new Occurrences(rows.longIntegers("year"), rows.longIntegers("event"));
        });
        Deferred<long[]> years = data.read("losses.parquet", Loss.class)
                .coGroup(data.read("contracts.parquet", Contract.class), Loss::programme, Contract::programme)
                .map(programme -> simulate(programme, occurrences.get()))
                .reduce(new long[YEARS], Treaties::add);
        data.publish(out -> out.publish("tail.txt", report(years.get())), "tail.txt");
    }

    private static long[] simulate(CoGroup<Integer, Loss, Contract> programme, Occurrences occurrences) {
        double[] means = new double[EVENTS];
        programme.left().forEach(loss -> means[loss.event] = loss.mean);
        var random = new SplittableRandom(programme.key());
        long[] paid = new long[YEARS];
        for (int at = 0; at < occurrences.events.length; at++) {
            double mean = means[(int) occurrences.events[at]];
            if (mean > 0) {
                double loss = mean * Math.exp(random.nextGaussian() / 2) * Math.pow(random.nextDouble(), -0.2);
                for (Contract contract : programme.right()) {
                    paid[(int) occurrences.years[at]] += (long) Math.clamp(loss - contract.attachment, 0, contract.limit);
                }
            }
        }
        return paid;
    }

    private static long[] add(long[] sum, long[] more) {
        Arrays.setAll(sum, year -> sum[year] + more[year]);
        return sum;
    }

    private static String report(long[] years) {
        Arrays.sort(years);
        return "1-in-200: " + years[YEARS - YEARS / 200] + "\n";
    }

    /** Writes the input. Its arguments are a folder, a seed, the number of programmes, and the share of the contracts to edit. */
    static final class Generator {
        public static void main(String[] arguments) throws IOException {
            Path folder = Files.createDirectories(Path.of(arguments[0]));
            var random = new Random(Long.parseLong(arguments[1]));
            var edits = new Random(random.nextLong());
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
