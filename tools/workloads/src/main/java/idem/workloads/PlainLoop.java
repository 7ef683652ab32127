package idem.workloads;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** {@code docs/catloss.md} with no objects and no messages. It expects valid input. */
public final class PlainLoop {
    /** The results by name, and how many requests of each kind a run of the model makes. */
    public record Answer(SortedMap<String, byte[]> results, long events, long strikes, long assessments, long claims) {
        public long requests() {
            return events + strikes + assessments + claims;
        }
    }

    record Event(int id, int year, double position, double radius, double severity) {}

    private final boolean parallel;
    private final Map<String, String> settings = new HashMap<>();
    private final int years;
    private final int regions;
    private final List<Event> events;
    private final Policies policies;
    private final Books books;
    private final SortedMap<String, byte[]> results = new TreeMap<>();
    private int nextEvent;
    private long strikes;

    private PlainLoop(Path input, boolean parallel) throws IOException {
        this.parallel = parallel;
        for (String line : Files.readAllLines(input.resolve("settings.csv"))) {
            settings.put(line.substring(0, line.indexOf(',')), line.substring(line.indexOf(',') + 1));
        }
        years = Integer.parseInt(setting("years"));
        regions = Integer.parseInt(setting("regions"));
        Table table = Table.read(input.resolve("events.csv"));
        events = IntStream.range(0, table.rows())
                .mapToObj(id -> new Event(
                        id,
                        (int) table.column("year")[id],
                        table.column("position")[id],
                        table.column("radius")[id],
                        table.column("severity")[id]))
                .toList();
        policies = new Policies(
                Table.read(input.resolve("policies.csv")),
                Long.parseLong(setting("seed")),
                Integer.parseInt(setting("samples")));
        books = new Books(Table.read(input.resolve("books.csv")), years);
    }

    /**
     * Computes the answer for the files in {@code input}.
     *
     * @param parallel whether to spread each event's sampling over the cores, which pays only with many samples
     */
    public static Answer run(Path input, boolean parallel) throws IOException {
        PlainLoop loop = new PlainLoop(input, parallel);
        loop.periods();
        loop.totals();
        return new Answer(
                loop.results,
                loop.events.size(),
                loop.strikes,
                loop.policies.assessments(),
                Arrays.stream(loop.books.claims).sum());
    }

    private void periods() {
        int yearsPerPeriod = Integer.parseInt(setting("years_per_period"));
        double surgeScale = Double.parseDouble(setting("surge_scale"));
        Queue<Double> indexes = new ArrayDeque<>(List.of(1.0, 1.0));
        for (int period = 0; period < years / yearsPerPeriod; period++) {
            double index = indexes.remove();
            double total = 0;
            List<String> lines = new ArrayList<>(List.of("year,gross,gross_bits,ceded,ceded_bits,trail"));
            for (int year = period * yearsPerPeriod; year < (period + 1) * yearsPerPeriod; year++) {
                books.startYear();
                for (; nextEvent < events.size() && events.get(nextEvent).year() == year; nextEvent++) {
                    happen(events.get(nextEvent), index);
                }
                total += sum(books.gross[year]);
                long trail = Arrays.stream(books.trails).reduce(0, (t, ofBook) -> mix(t + ofBook));
                lines.add(year + amounts(sum(books.gross[year]), sum(books.ceded[year])) + ","
                        + HexFormat.of().toHexDigits(trail));
            }
            indexes.add(1 + 0.25 * (total / (total + surgeScale)));
            publish(String.format(Locale.ROOT, "period-%05d.csv", period), lines);
        }
    }

    private void happen(Event event, double index) {
        double start = Math.clamp(Math.floor(event.position() - event.radius()), 0, regions);
        double end = Math.min(Math.floor(event.position() + event.radius()) + 1, regions);
        strikes += (long) (end - start);
        int first = policies.before(start);
        int past = policies.before(end);
        IntStream struck = IntStream.range(first, past);
        (parallel ? struck.parallel() : struck).forEach(id -> policies.meet(id, event, index));
        for (int id = first; id < past; id++) {
            if (policies.losses[id] > 0) {
                books.claim((int) policies.books[id], policies.losses[id], policies.trails[id]);
            }
        }
        books.settleEvent(event.year());
    }

    private void totals() {
        List<String> lines = new ArrayList<>();
        lines.add(
                "book,claims,gross,gross_bits,ceded,ceded_bits,tail_gross,tail_gross_bits,tail_ceded,tail_ceded_bits");
        int tail = Math.max(1, years / 200);
        for (int book = 0; book < books.claims.length; book++) {
            double[] gross = ofBook(books.gross, book);
            double[] ceded = ofBook(books.ceded, book);
            lines.add(book + "," + books.claims[book]
                    + amounts(sum(gross), sum(ceded), ranked(gross, tail), ranked(ceded, tail)));
        }
        publish("books.csv", lines);

        double[] gross = Arrays.stream(books.gross).mapToDouble(PlainLoop::sum).toArray();
        double[] ceded = Arrays.stream(books.ceded).mapToDouble(PlainLoop::sum).toArray();
        List<String> summary = new ArrayList<>(List.of("measure,gross,gross_bits,ceded,ceded_bits"));
        summary.add("average" + amounts(sum(gross) / years, sum(ceded) / years));
        IntStream.of(10, 100, 200, 1000)
                .filter(n -> n <= years)
                .forEach(n -> summary.add("1-in-" + n + amounts(ranked(gross, years / n), ranked(ceded, years / n))));
        publish("summary.csv", summary);
    }

    private String setting(String key) {
        return Objects.requireNonNull(settings.get(key), key);
    }

    private void publish(String name, List<String> lines) {
        results.put(name, (String.join("\n", lines) + "\n").getBytes(US_ASCII));
    }

    private static double[] ofBook(double[][] byYear, int book) {
        return Arrays.stream(byYear).mapToDouble(year -> year[book]).toArray();
    }

    /** Adds from left to right, with no compensation for rounding. */
    private static double sum(double[] values) {
        return Arrays.stream(values).reduce(0, Double::sum);
    }

    private static double ranked(double[] values, int placeFromTop) {
        return Arrays.stream(values).sorted().toArray()[values.length - placeFromTop];
    }

    private static String amounts(double... amounts) {
        return Arrays.stream(amounts)
                .mapToObj(amount ->
                        "," + (long) amount + "," + HexFormat.of().toHexDigits(Double.doubleToLongBits(amount)))
                .collect(Collectors.joining());
    }

    static long mix(long x) {
        long first = x + 0x9E3779B97F4A7C15L;
        long second = (first ^ (first >>> 30)) * 0xBF58476D1CE4E5B9L;
        long third = (second ^ (second >>> 27)) * 0x94D049BB133111EBL;
        return third ^ (third >>> 31);
    }
}
