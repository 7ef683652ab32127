package idem.testkit.simulation;

import static idem.testkit.simulation.EditedGraphs.CYCLE;
import static idem.testkit.simulation.EditedGraphs.FAN;
import static idem.testkit.simulation.EditedGraphs.ONE_WAY;
import static idem.testkit.simulation.EditedGraphs.WIDE_FAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import idem.engine.run.RunState;
import idem.engine.run.SkipReport;
import idem.engine.skipping.Taping;
import idem.examples.catloss.CatLoss;
import idem.testkit.libraries.Compiled;
import idem.verifier.MemoryInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs that skip objects. The simulation compares each result as it is saved, and each run's histories and counts, with the reference's,
 * which computes everything.
 */
class SkippingTest {
    private static final Conditions CALM = Conditions.calm(3, 3, Script.TUNING);
    private static final int SCHEDULES = Integer.getInteger("idem.skips", 12);
    private static final Map<EditedModel, Subject> SUBJECTS = new HashMap<>();
    private static final Map<EditedModel, Caches> BASES = new HashMap<>();

    @TempDir
    private static Path folder;

    static Stream<Arguments> anEditRunsOnlyWhatItMust() {
        return Stream.of(
                argumentSet("none", ONE_WAY, "", 0),
                argumentSet("lines", ONE_WAY.code("final class Sums", "\n\nfinal class Sums"), "", 0),
                argumentSet(
                        "a first state",
                        ONE_WAY.file("feeds.txt", "a bb c d."),
                        "feed-b: it has another first state",
                        3),
                argumentSet(
                        "a state that no history shows", knobs("9 0 0 0 0 0"), "pool: it has another first state", 2),
                argumentSet(
                        "a request of the wiring's", knobs("0 9 0 0 0 0"), "wired-sink: it has another first state", 1),
                argumentSet("a reply", knobs("0 0 9 0 0 0"), "asked: it has another first state", 4),
                argumentSet("a holder of a future", knobs("0 0 0 9 0 0"), "holder: it has another first state", 4),
                argumentSet("a reply to the wiring", knobs("0 0 0 0 9 0"), "early: it has another first state", 3),
                argumentSet("a holder of that", knobs("0 0 0 0 0 9"), "late: it has another first state", 3),
                argumentSet("a file", ONE_WAY.file("rates.txt", "7"), "hander: its file rates.txt has other bytes", 3),
                argumentSet(
                        "a file in a request",
                        ONE_WAY.file("told.txt", "7"),
                        "told: its file told.txt has other bytes",
                        2),
                argumentSet("a method", ONE_WAY.code("31 * sum", "32 * sum"), "pool: it has other code", 2),
                argumentSet(
                        "a value's method", ONE_WAY.code("side * side", "side + side"), "pool: it has other code", 2),
                argumentSet("a default method", ONE_WAY.code("amount + 2", "amount + 4"), "pool: it has other code", 2),
                argumentSet("a task", ONE_WAY.code("41L", "42L"), "feed-a: it has other code", 6),
                argumentSet("the report", ONE_WAY.code("Total: ", "Sum: "), "report: it has other code", 12),
                argumentSet(
                        "the numbers of requests",
                        ONE_WAY.code(
                                        "void flat(int period, long amount); }",
                                        "void flat(int period, long amount); void a(int key); }")
                                .code("final Main.Sink report;", "final Main.Sink report; public void a(int key) {}"),
                        "pool: it has other code",
                        6),
                argumentSet(
                        "the order of senders",
                        ONE_WAY.file("feeds.txt", "b a c d."),
                        "pool: it has other senders",
                        17),
                argumentSet("an inserted object", ONE_WAY.file("feeds.txt", "a e b c d."), "feed-e: it is new", 18),
                argumentSet("a removed object", ONE_WAY.file("feeds.txt", "a c d."), "pool: it has other senders", 17));
    }

    @ParameterizedTest
    @MethodSource
    void anEditRunsOnlyWhatItMust(EditedModel edited, String change, int running) {
        SkipReport report = after(ONE_WAY, edited);

        assertThat(report.whyNot()).isEmpty();
        assertThat(report.objects() - report.skipped()).isEqualTo(running);
        assertThat(change.isEmpty() ? List.of("") : causesIn(report)).contains(change);
    }

    @Test
    void anObjectThatLooksAtIdsHasChangedOnceThoseShift() {
        assertThat(causesIn(after(ONE_WAY, ONE_WAY.file("feeds.txt", "a e b c d."))))
                .filteredOn(cause -> cause.endsWith("have shifted"))
                .extracting(cause -> cause.substring(0, cause.indexOf(':')))
                .containsExactly("hasher", "namer", "printer", "lender", "tasker");
    }

    @Test
    void aSpotCheckOfTheBaseMakesNoObjectSeemToLookAtIds() {
        EditedModel inserted = ONE_WAY.file("feeds.txt", "a e b c d.");
        var caches = new Caches(1).skipping(Taping.POOLED_BYTES);
        var sampled = new Simulation(subject(ONE_WAY), CALM, 1, caches);
        sampled.cluster.replays = new StretchReplays(sampled.cluster.timeline);
        assertThat(sampled.finish().coverage().of("stretches replayed")).isPositive();

        assertThat(causesIn(run(subject(inserted), caches.next()))).isEqualTo(causesIn(after(ONE_WAY, inserted)));
    }

    @Test
    void noTapeFeedsAnObjectWhoseRequestsHaveOtherNumbers() {
        EditedModel renumbered = ONE_WAY.code("interface Sink {", "interface Sink { void a();")
                .code("int count;", "int count; public void a() {}")
                .code("Looper(Main.Sink sink) {", "public void a() {} Looper(Main.Sink sink) {");

        assertThat(after(ONE_WAY, renumbered).skipped()).isEqualTo(5);
    }

    @Test
    void aPublisherThatFollowsFromTheGuessRuns() {
        assertThat(after(cycle("3 5 echo plain none"), cycle("3 7 echo plain none"))
                        .skipped())
                .isEqualTo(1);
    }

    @Test
    void anInitializerChangesEveryObject() {
        assertThat(after(ONE_WAY, ONE_WAY.code("{23}", "{24}")).whyNot()).startsWith("every object has changed");
    }

    @Test
    void aSkippedSenderThatNeverClosedStillHoldsUpLaterKeys() {
        EditedModel longer = ONE_WAY.file("feeds.txt", "a b+ c d.");

        assertThat(subject(longer).outcome().waits()).isNotEmpty();
        assertThat(after(ONE_WAY, longer).whyNot()).contains("did not all get to their end");
    }

    @Test
    void aSkippedSenderThatClosedHoldsUpNothing() {
        assertThat(after(ONE_WAY.file("feeds.txt", "a b c d"), ONE_WAY.file("feeds.txt", "a b+ c d"))
                        .skipped())
                .isPositive();
    }

    @Test
    void requestsThatAreNoLongerServedAreReported() {
        EditedModel deaf = ONE_WAY.code(
                "final class Report implements Main.Sink {",
                "final class Report implements Main.Sink, Selective { public Sender nextSender() { return null; }");

        assertThat(after(ONE_WAY, deaf).whyNot()).contains("did not all get to their end");
    }

    static Stream<Arguments> someRunsAreNoBase() {
        return Stream.of(
                argumentSet("trouble", ONE_WAY.file("feeds.txt", "a b+ c d."), ""),
                argumentSet(
                        "children",
                        ONE_WAY.code(
                                "sink.take(file.read(0, 1)[0]);",
                                "Idem.spawn(Main.Asked.class, Constant::new, 1L).value();"),
                        "objects had children"),
                argumentSet(
                        "a task that throws",
                        ONE_WAY.code("Idem.task(Math::abs, 1L)", "Idem.task(Math::absExact, Long.MIN_VALUE)"),
                        "requests or tasks threw"));
    }

    @ParameterizedTest
    @MethodSource
    void someRunsAreNoBase(EditedModel base, String why) {
        SkipReport report = after(base, base);

        assertThat(report.skipped()).isZero();
        assertThat(report.whyNot()).endsWith(why);
    }

    @Test
    void aHubThatRepliesAsBeforeIsFedFromItsTape() {
        assertThat(after(CYCLE, CYCLE.code("Reports: ", "All: ")).skipped()).isEqualTo(4);
        assertThat(after(CYCLE, cycle("3 7 quiet plain none")).skipped()).isEqualTo(2);
    }

    static Stream<Arguments> aWrongGuessSavesNothingWrong() {
        return Stream.of(
                argumentSet("the first replies", CYCLE, cycle("4 5 quiet plain none"), "gave another reply"),
                argumentSet("only the last reply", CYCLE, cycle("3 5 quiet last none"), "gave another reply"),
                argumentSet("a deadlock", CYCLE, cycle("3 5 quiet early none"), "in another order"),
                argumentSet("fewer replies", CYCLE, cycle("3 5 quiet quits none"), "did not all get to their end"),
                argumentSet(
                        "a publisher that follows from the guess",
                        cycle("3 5 echo plain none"),
                        cycle("3 5 echo last none"),
                        "gave another reply"),
                argumentSet(
                        "a reply that names an edited file",
                        cycle("3 5 quiet plain file"),
                        cycle("3 5 quiet plain file").file("rates.txt", "7"),
                        "replies with a file"));
    }

    @ParameterizedTest
    @MethodSource
    void aWrongGuessSavesNothingWrong(EditedModel base, EditedModel edited, String why) {
        assertThat(after(base, edited).whyNot()).contains(why);
    }

    @Test
    void aPlanThatIsGivenUpIsNotLoggedAsAFailure() {
        List<String> logged = new CopyOnWriteArrayList<>();
        Logger logger = Logger.getLogger("idem.engine.host.ShardRunner");
        logger.setFilter(line -> logged.add(line.getMessage()));
        try {
            EditedModel base = FAN.file("habit.txt", "amount");
            var _ = after(base, base.file("deals.txt", "a b x c d e"));
        } finally {
            logger.setFilter(null);
        }

        assertThat(logged).isEmpty();
    }

    @Test
    void aSenderThatGainsOrLosesAReceiverSpoilsNoOther() {
        SkipReport inserted = after(FAN, FAN.file("deals.txt", "a b x c d e"));
        SkipReport removed = after(FAN, FAN.file("deals.txt", "a c d e"));

        assertThat(inserted.objects() - inserted.skipped()).isEqualTo(4);
        assertThat(removed.objects() - removed.skipped()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"amount", "more", "fewer", "mark", "file"})
    void unlessItNowSendsThemSomethingElse(String habit) {
        EditedModel base = FAN.file("habit.txt", habit);
        EditedModel edited = base.file("deals.txt", "a b x c d e").file("rates.txt", habit.equals("file") ? "7" : "5");

        assertThat(after(base, edited).skipped()).isLessThanOrEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"'', 2", "yes, 10"})
    void receiversWhoseTapesDoNotPayAreProbedByTheirDigests(String counts, int running) {
        EditedModel base = WIDE_FAN.file("counts.txt", counts);
        var caches = new Caches(1).skipping(256 << 10);
        run(subject(base), caches);

        SkipReport changed = run(subject(base.file("deals.txt", "a b c:2 d e f g h")), caches.next());
        SkipReport inserted = run(subject(base.file("deals.txt", "a b x c d e f g h")), caches.next());

        assertThat(changed.objects() - changed.skipped())
                .as("the deal, and the source for want of a tape")
                .isEqualTo(2);
        assertThat(inserted.objects() - inserted.skipped()).isEqualTo(running);
    }

    @Test
    void noChangedByteOfATapeGivesAWrongAnswer() {
        for (int stride : new int[] {1, 53, 997, 4001}) {
            Caches rotten = leftBy(ONE_WAY).next().change(file -> {
                for (int at = file.length - 1; at >= 0; at -= stride) {
                    file[at] ^= 1;
                }
                return file;
            });
            assertThat(run(subject(knobs("9 0 0 0 0 0")), rotten).whyNot()).contains("is lost");
        }
    }

    @Test
    void aWrongHistoryOfTheBaseIsCaughtByARecheck() throws IOException {
        var compiled = new Compiled(Files.createTempDirectory(folder, "model"), ONE_WAY.source());
        var caches = new Caches(1).skipping(Taping.POOLED_BYTES);
        run(new Subject(() -> ReuseTest.misreading(compiled.check(MemoryInput.ofText(ONE_WAY.input())))), caches);

        var simulation = new Simulation(subject(ONE_WAY), CALM, 1, caches.next("a build", 1));
        var _ = simulation.finish();

        String error = simulation.cluster.log.state().error();
        assertThat(error).contains("has another history than in the run that is being reused");
        assertThat(RunState.disputesResults(error)).isTrue();
    }

    @Test
    void aRunThatSkippedPassesItsBaseOnAndOneThatGaveUpIsABaseItself() {
        Caches second = leftBy(CYCLE).next();
        run(subject(cycle("3 7 quiet plain none")), second);
        Caches third = second.next();
        assertThat(run(subject(CYCLE), third).changed()).isZero();

        Caches fourth = third.next();
        Subject other = subject(cycle("4 5 quiet plain none"));
        assertThat(run(other, fourth).skipped()).isZero();
        assertThat(run(other, fourth.next()).skipped()).isEqualTo(5);
    }

    @Test
    void oneTreatyOfTheMainJobRunsOnlyItsBookAndWhatThatNeeds() throws IOException {
        var caches = new Caches(1).skipping(Taping.POOLED_BYTES);
        run(catLoss("", ""), caches);

        assertThat(run(catLoss("1,100,900", "1,50,900"), caches.next()).skipped())
                .isGreaterThan(8);
    }

    @Test
    void editsUnderFaultsAndWithFewOrDamagedTapesGiveTheBytesOfARunFromScratch() throws IOException {
        List<List<Subject>> lines = List.of(
                Stream.of("a b c d.", "a bb c d.", "a e b c d.", "c d.", "a b+ c d.")
                        .map(feeds -> subject(ONE_WAY.file("feeds.txt", feeds)))
                        .toList(),
                Stream.of("3 5 echo plain none", "3 7 echo plain none", "3 5 echo last none", "3 5 echo early none")
                        .map(knobs -> subject(cycle(knobs)))
                        .toList(),
                Stream.of("plain", "amount")
                        .flatMap(habit -> Stream.of("a b c d e", "a b x c d e", "c e")
                                .map(deals ->
                                        subject(FAN.file("habit.txt", habit).file("deals.txt", deals))))
                        .toList(),
                List.of(catLoss("", ""), catLoss("1,100,900", "1,50,900"), catLoss("0.27,1000", "0.27,900")));
        for (List<Subject> line : lines) {
            long skipped = 0;
            for (long seed = 0; seed < SCHEDULES; seed++) {
                skipped += skipUnderFaults(line, seed);
            }
            assertThat(skipped).isPositive();
        }
    }

    private static long skipUnderFaults(List<Subject> edits, long seed) {
        var dice = new Dice(seed);
        var caches = new Caches(seed).skipping(dice.oneIn(3) ? 0 : Taping.POOLED_BYTES);
        long skipped = 0;
        for (int run = 0; run < 3; run++) {
            Verdict verdict = Simulation.run(dice.pick(edits), Conditions.draw(dice), dice.anyLong(), caches);
            assertThat(verdict.violations()).as("run %d of seed %d", run, seed).isEmpty();
            skipped += verdict.coverage().of("objects skipped");
            caches = caches.next("a build", dice.oneIn(2) ? 0 : 5);
            caches = dice.oneIn(4) ? caches.spoilSome() : caches;
        }
        return skipped;
    }

    private static SkipReport after(EditedModel base, EditedModel edited) {
        return run(subject(edited), leftBy(base).next());
    }

    private static Caches leftBy(EditedModel base) {
        return BASES.computeIfAbsent(base, _ -> {
            var caches = new Caches(1).skipping(Taping.POOLED_BYTES);
            run(subject(base), caches);
            return caches;
        });
    }

    private static SkipReport run(Subject subject, Caches caches) {
        assertThat(Simulation.run(subject, CALM, 1, caches).violations()).isEmpty();
        return requireNonNull(caches.records).report();
    }

    private static List<String> causesIn(SkipReport report) {
        return report.changes().stream()
                .map(change -> change.object() + ": " + change.cause())
                .toList();
    }

    private static EditedModel knobs(String knobs) {
        return ONE_WAY.file("knobs.txt", knobs);
    }

    private static EditedModel cycle(String knobs) {
        return CYCLE.file("knobs.txt", knobs);
    }

    private static Subject subject(EditedModel model) {
        return SUBJECTS.computeIfAbsent(model, _ -> {
            try {
                return model.subject(Files.createTempDirectory(folder, "model"));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Replaces a text in its input. */
    private static Subject catLoss(String from, String to) throws IOException {
        Map<String, byte[]> files = new HashMap<>();
        for (String name : List.of("books.csv", "events.csv", "policies.csv", "settings.csv")) {
            String text = Files.readString(Path.of("src/test/inputs/lagging-catloss", name));
            files.put(name, text.replace(from, to).getBytes(UTF_8));
        }
        return new Workload(CatLoss.class, new MemoryInput(files), "").subject();
    }
}
