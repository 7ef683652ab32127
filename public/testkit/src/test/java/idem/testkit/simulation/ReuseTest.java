package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Wiring;
import idem.engine.reuse.CacheMessage;
import idem.engine.reuse.Tally;
import idem.engine.run.RunState;
import idem.engine.wire.PacketKind;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.FileContent;
import idem.verifier.input.RunInput;
import idem.verifier.logs.LogMessage;
import idem.verifier.program.CheckedProgram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs that reuse tasks. The simulation compares each one's results and receipt with the reference's, which computes everything. */
class ReuseTest {
    private static final int DESKS = 6;
    private static final int DEALS = 20;
    private static final long TASKS = DESKS * DEALS;
    private static final int SCHEDULES = Integer.getInteger("idem.reuses", 40);

    public interface Start {
        void start();
    }

    public interface Book {
        void add(Future<long[]> price);
    }

    record Deal(long number, InputFile rates, byte terms) {}

    /** Each byte of the file {@code terms} is a deal's. Some make its task log, throw or return much. */
    public static final class Desks implements Program {
        @Override
        public void wire(Wiring wiring) {
            byte[] terms = wiring.input().bytes("terms");
            InputFile rates = wiring.input().file("rates");
            for (int desk = 0; desk < DESKS; desk++) {
                int first = desk * DEALS;
                Publisher results = wiring.publisher(desk + ".txt");
                Book book = wiring.create("book-" + desk, Book.class, new Sums(desk + ".txt", results));
                wiring.create("desk-" + desk, Start.class, () -> {
                            List<Future<long[]>> prices = new ArrayList<>();
                            for (int deal = first; deal < first + DEALS; deal++) {
                                prices.add(Idem.task(Desks::price, new Deal(deal, rates, terms[deal])));
                            }
                            for (Future<long[]> price : prices) {
                                book.add(first % 3 == 0 ? price : Future.of(valueOf(price)));
                            }
                        })
                        .start();
            }
        }

        private static long[] price(Deal deal) {
            if (deal.terms == 'l') {
                System.out.println("deal " + deal.number);
            } else if (deal.terms == 't') {
                throw new IllegalArgumentException("deal " + deal.number);
            }
            long[] price = new long[deal.terms == 'm' ? 40_000 : 1];
            if (deal.terms == 'h') {
                price = new long[1_200_001];
                for (int at = 0; at < price.length; at += 2) {
                    price[at] = -at;
                }
            }
            price[0] = deal.number + deal.rates.read(0, 1)[0];
            for (int step = 0; step < 200; step++) {
                price[0] = price[0] * 31 + deal.terms;
            }
            return price;
        }

        private static long[] valueOf(Future<long[]> price) {
            try {
                return price.get();
            } catch (RequestFailedException e) {
                return new long[] {e.detail().length()};
            }
        }
    }

    /** Gives each task a table of 5 MB, which differs from the others' in one entry, far from where those are compared first. */
    public static final class Tabled implements Program {
        private static final int ENTRY = 500_000;

        @Override
        public void wire(Wiring wiring) {
            byte[] terms = wiring.input().bytes("terms");
            Publisher results = wiring.publisher("sum.txt");
            wiring.create("desk", Start.class, () -> {
                        long sum = 0;
                        for (byte term : terms) {
                            long[] table = new long[640_000];
                            table[ENTRY] = term;
                            sum = 7 * sum + Idem.task(Tabled::stir, table).get();
                        }
                        results.publish("sum.txt", Long.toString(sum));
                    })
                    .start();
        }

        private static Long stir(long[] table) {
            long entry = table[ENTRY];
            for (int step = 0; step < 20_000; step++) {
                entry = entry * 31 + step;
            }
            return entry;
        }
    }

    static final class Sums implements Book {
        private final String name;
        private final Publisher results;
        private long sum;
        private int count;

        Sums(String name, Publisher results) {
            this.name = name;
            this.results = results;
        }

        @Override
        public void add(Future<long[]> price) {
            long[] value = Desks.valueOf(price);
            sum = 7 * sum + value[0] + value[value.length - 1];
            if (++count == DEALS) {
                results.publish(name, Long.toString(sum));
            }
        }
    }

    @Test
    void onlyEditedTasksAreComputedWhereverTheShardsLand() {
        var caches = new Caches(1);
        calmly(desks(""), 3, 3, caches);
        Caches edited = caches.next();
        assertThat(calmly(desks("ab"), 5, 12, edited))
                .containsEntry(Tally.COMPUTED, 2L)
                .containsEntry(Tally.REUSED, TASKS - 2);

        assertThat(calmly(desks("abc"), 5, 1, edited.next())).containsEntry(Tally.COMPUTED, 1L);
    }

    @Test
    void aTaskThatLogsOrThrowsIsComputedEachTime() {
        Subject subject = desks("ltllt".repeat(DEALS));
        var caches = new Caches(1);
        calmly(subject, 3, 3, caches);
        Set<LogMessage> logged = ConcurrentHashMap.newKeySet();
        subject.inShards(3).log = logged::add;

        assertThat(calmly(subject, 3, 3, caches.next())).containsEntry(Tally.COMPUTED, 5L * DEALS);
        assertThat(logged).hasSize(3 * DEALS);
    }

    @Test
    void repliesThatOverflowAnAnswerAreAskedForAgain() {
        Subject subject = desks("m".repeat(9));
        var caches = new Caches(1);
        calmly(subject, 2, 3, caches);
        assertThat(calmly(subject, 2, 3, caches.next())).containsEntry(Tally.COMPUTED, 0L);
    }

    @Test
    void aTaskIsReusedThoughItLetsGoOfALargeArgumentWhenItIsSuspended() {
        var caches = new Caches(1);
        calmly(tabled("abcd"), 1, 1, caches);
        assertThat(calmly(tabled("abed"), 1, 1, caches.next()))
                .containsEntry(Tally.REUSED, 3L)
                .containsEntry(Tally.COMPUTED, 1L);
    }

    @Test
    void aReplyOfSeveralPiecesIsReusedUnlessOneIsLost() {
        Subject subject = desks("h");
        var caches = new Caches(1);
        calmly(subject, 2, 3, caches);
        assertThat(calmly(subject, 2, 3, caches.next())).containsEntry(Tally.COMPUTED, 0L);

        Caches cut = caches.next().change(file -> file.length > 1 << 22 ? file : new byte[0]);
        assertThat(calmly(subject, 2, 3, cut).get(Tally.COMPUTED)).isPositive();
    }

    @Test
    void noChangedByteOfASegmentGivesAWrongAnswer() {
        Subject subject = desks("");
        var caches = new Caches(1);
        calmly(subject, 1, 1, caches);
        for (int stride : new int[] {1, 7, 53, 401, 997}) {
            Caches rotten = caches.next().change(file -> {
                for (int at = file.length - 1; at >= 0; at -= stride) {
                    file[at] ^= 1;
                }
                return file;
            });
            assertThat(calmly(subject, 1, 1, rotten).get(Tally.COMPUTED)).isPositive();
        }
    }

    @Test
    void aRunGoesOnWhenNoOtherNodeAnswers() {
        Subject subject = desks("");
        var caches = new Caches(1);
        calmly(subject, 3, 7, caches);
        for (Class<?> lost : List.of(CacheMessage.Catalogue.class, CacheMessage.Answer.class)) {
            Caches next = caches.next();
            var simulation = new Simulation(subject, Conditions.calm(4, 12, Script.TUNING), 1, next);
            simulation.cluster.lost = packet -> PacketKind.of(packet) == PacketKind.CACHE
                    && lost.isInstance(CacheMessage.CODEC.decode(PacketKind.body(packet)));

            assertThat(simulation.finish().violations()).isEmpty();
            assertThat(next.tally.counters().get(Tally.COMPUTED)).isPositive();
        }
    }

    @Test
    void aWrongReplyOfTheBaseIsCaughtByARecheck() {
        var caches = new Caches(1);
        calmly(new Subject(() -> misreading(check(""))), 2, 3, caches);

        var simulation = new Simulation(desks(""), Conditions.calm(2, 3, Script.TUNING), 1, caches.next("a build", 16));
        var _ = simulation.finish();

        String error = simulation.cluster.log.state().error();
        assertThat(error).contains("a spot check repeated a remembered task");
        assertThat(RunState.disputesResults(error)).isTrue();
    }

    @Test
    void editsUnderFaultsAndWithDamagedCachesGiveTheBytesOfARunFromScratch() {
        List<Subject> edits = List.of(desks(""), desks("ab"), desks("altm"), desks("b".repeat(DESKS * DEALS / 2)));
        assertThat(LongStream.range(0, SCHEDULES)
                        .map(seed -> reuseUnderFaults(edits, seed))
                        .sum())
                .isGreaterThan(SCHEDULES * TASKS / 4);
    }

    @Test
    void soDoTheExamples() {
        for (Workload workload :
                List.of(Workload.laggingCatLoss(), Workload.tangleWithTasks(1), Workload.tangleWithTasks(2))) {
            List<Subject> only = List.of(workload.subject());
            assertThat(LongStream.range(0, SCHEDULES / 10)
                            .map(seed -> reuseUnderFaults(only, seed))
                            .sum())
                    .as("%s", workload)
                    .isPositive();
        }
    }

    /** Runs three in a row, each under conditions of its own, and counts the hits. */
    private static long reuseUnderFaults(List<Subject> edits, long seed) {
        var dice = new Dice(seed);
        var caches = new Caches(seed);
        long hits = 0;
        for (int run = 0; run < 3; run++) {
            assertThat(Simulation.run(dice.pick(edits), Conditions.draw(dice), dice.anyLong(), caches)
                            .violations())
                    .as("run %d of seed %d", run, seed)
                    .isEmpty();
            hits += caches.tally.counters().getOrDefault(Tally.REUSED, 0L);
            caches = caches.next("a build", dice.oneIn(2) ? 0 : 5);
            caches = dice.oneIn(2) ? caches.spoilSome() : caches;
        }
        return hits;
    }

    private static Map<String, Long> calmly(Subject subject, int machines, int shards, Caches caches) {
        assertThat(Simulation.run(subject, Conditions.calm(machines, shards, Script.TUNING), 1, caches)
                        .violations())
                .isEmpty();
        return caches.tally.counters();
    }

    private static Subject tabled(String terms) {
        return new Subject(
                () -> Verifier.check(ProgramSource.ofClass(Tabled.class), MemoryInput.ofText(Map.of("terms", terms))));
    }

    private static Subject desks(String firstTerms) {
        return new Subject(() -> check(firstTerms));
    }

    private static CheckedProgram check(String firstTerms) {
        String terms = firstTerms + ".".repeat(DESKS * DEALS - firstTerms.length());
        return Verifier.check(
                ProgramSource.ofClass(Desks.class), MemoryInput.ofText(Map.of("terms", terms, "rates", "5")));
    }

    /** Stands for a faulty machine: its tasks have the right keys, and return something else. */
    static CheckedProgram misreading(CheckedProgram right) {
        var files = new TreeMap<>(right.input().files());
        files.replaceAll((_, file) -> new FileContent() {
            @Override
            public long size() {
                return file.size();
            }

            @Override
            public void read(long position, byte[] into, int offset, int length) {
                Arrays.fill(into, offset, offset + length, (byte) 0);
            }

            @Override
            public String sha256() {
                return file.sha256();
            }
        });
        return new CheckedProgram(
                right.classes(),
                right.suspendable(),
                right.loader(),
                right.statics(),
                right.objects(),
                right.requests(),
                new RunInput(files),
                right.warnings(),
                right.originals(),
                right.wiringInput());
    }
}
