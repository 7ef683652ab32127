package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.manifest.Account;
import idem.cli.manifest.LoadedManifest;
import idem.cli.manifest.Manifest;
import idem.cli.verify.PartialAudit;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.ProgramDigest;
import idem.cluster.ledger.RunOptions;
import idem.cluster.store.Folders;
import idem.cluster.transport.Sha256;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way of checking all of an audited run passes its true record, and fails one with any line or file altered. */
@Timeout(170)
class AlteredRecordsTest {
    private static final List<String> OBJECTS = List.of("journal", "diary", "desk", "silent", "talker");

    @TempDir
    static Path made;

    private static OneNode node;

    @TempDir
    Path folder;

    private Object program = made.resolve("mishaps.jar");

    @BeforeAll
    static void run() throws IOException {
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Mishaps", made.resolve("mishaps.jar"));
        node = new OneNode(made);
        node.idem(1, "submit", made.resolve("mishaps.jar"), "--audit");
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @BeforeEach
    void fetch() {
        node.idem(1, "wait", 1, "--out", out());
    }

    @Test
    void theTrueRecordOfARunInTroubleHolds() {
        assertThat(worstExitCodes()).allSatisfy((_, code) -> assertThat(code).isZero());
    }

    @ParameterizedTest
    @CsvSource({"tangle, 1", "tangle, 6", "tangle, 7", "tangle, 12", "braid, 1", "braid, 2", "braid, 3"})
    void soDoThoseOfRandomPrograms(String example, int seed) throws IOException {
        record(example, "--set=seed=" + seed);

        assertThat(ask("verify").out()).startsWith("identical");
        assertThat(Stream.of("1/1", "1/3", "2/3", "3/3"))
                .allSatisfy(
                        part -> assertThat(ask("verify", "--part", part).out()).startsWith("holds in part"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            receipt \\w+                    | receipt 0
            trouble desk .*\\n              | ''
            trouble journal .*\\n           | ''
            trouble talker/.*\\n            | ''
            trouble desk .*\\n              | $0$0
            trouble desk( .*\\n)            | trouble diary$1$0
            trouble desk( .*\\n)            | $0trouble nobody$1
            trouble desk .*(\\n)            | $0trouble 7 more halted$1
            (trouble journal .*\\n)(.*\\n)  | $2$1
            shut for good                   | shut for lunch
            request from silent             | request from talker
            (object \\w+ \\w+) \\w+ diary   | $1 - diary
            spot-checks                     | confirmed spot-checks
            audit                           | audit approved
            (program \\w+) \\w+             | $1 0
            program \\w+                    | program 0
            idem \\d.*(\\n)                 | $0input 0 rates.csv$1
            """)
    void anAlteredLineIsNoticed(String pattern, String replacement) throws IOException {
        edit(pattern, replacement);
        assertNoWayPasses();
    }

    @ParameterizedTest
    @ValueSource(strings = {"note.txt", "restated.csv", "idem-audit/1", "idem-audit/99999"})
    void anAlteredFileIsNoticedByEveryPartAndThenAlsoWithItsHash(String name) throws IOException {
        Files.write(out().resolve(name), new byte[16]);
        assertThat(ask("verify", "--part=9/9").exitCode()).isOne();
        assertThat(ask("replay", "desk").exitCode()).isOne();

        String line = "result " + Sha256.of(new byte[16]) + " " + name + "\n";
        String listed = "result \\w+ " + name + "\n";
        Files.writeString(
                manifest(),
                Files.readString(manifest()).replaceFirst(listed, "").replaceFirst("receipt ", line + "$0"));
        assertNoWayPasses();
    }

    @Test
    void anotherObjectsTroubleExcusesNoRequestThatIsCutFromATape() throws IOException {
        Files.delete(out().resolve("idem-audit/1"));
        edit("result \\w+ idem-audit/1\n", "");
        edit("object .* diary", "object 0 0000000000000000 - diary");
        forgeTheReceipt();
        assertNoWayPasses();
    }

    @Test
    void childrenAreComparedAsFarAsAPartCanTell() throws IOException {
        assertThat(ask("verify", "--part=2/5").out()).containsPattern("these objects add children 0 0 \\w{16}");
        edit("children 1 1 \\w+", "children 1 1 0");
        forgeTheReceipt();
        assertNoWayPasses();
    }

    @Test
    void aProgramThatNeverSpawnsHasNoChildren() throws IOException {
        record("hello");
        edit("children 0 0", "children 7 99");
        forgeTheReceipt();

        assertThat(ask("verify", "--part=9/9").out()).contains("children", "different");
    }

    @Test
    void onlyAWholeRepeatSettlesADispute() throws IOException {
        edit("audit", "audit disputed");

        assertThat(ask("verify", "--sample=1%").out()).contains("disputed", "different");
        assertThat(ask("verify").err()).contains("disputed");
    }

    @Test
    void aRecordThatIsCutDownPassesOnlyIfThatIsAllowed() throws IOException {
        record("tally", "--set=reports=3");
        edit("(?s)result .*(result [^\n]*\n)receipt .*", "$1end\n");

        Invocation verify = Invocation.of("verify", "tally", "--manifest", manifest());

        assertThat(verify.exitCode()).isOne();
        assertThat(verify.out()).contains("--allow-incomplete");
        assertThat(Invocation.of("verify", "tally", "--manifest", manifest(), "--allow-incomplete")
                        .exitCode())
                .isZero();
    }

    @Test
    void anExampleIsNotExcusedByAClaimThatItHasChanged() throws IOException {
        record("hello");
        edit("(program \\w+) \\w+", "$1 0");
        assertThat(ask("verify").exitCode()).isOne();

        edit("\nidem \\d", "\nidem 9");
        edit("object \\d+", "object 77");
        forgeTheReceipt();
        assertThat(ask("verify").exitCode()).isOne();
    }

    @Test
    void anExampleThatStartedAgainInAnUpgradeMayHaveOtherClassesButNotOtherHistories() throws IOException {
        Origin first = Origin.UNKNOWN;
        var again = new Origin(
                "hello",
                first.jar(),
                "0",
                first.inputs(),
                "",
                "",
                0,
                RunOptions.NONE,
                List.of(new Origin.EarlierBuild("idem 0.2.0", "0", 0)),
                "",
                ProgramDigest.UNKNOWN);
        record("hello");
        edit("(program \\w+) \\w+", "$1 0");
        edit("(\nrun .*)", "$1 " + String.join(" ", Manifest.checksOf(again, "", true)));
        assertThat(ask("verify").out()).startsWith("identical");

        edit("object \\d+", "object 77");
        forgeTheReceipt();
        assertThat(ask("verify").exitCode()).isOne();
    }

    @Test
    void anExampleHasNoEntry() throws IOException {
        record("hello");
        edit("\nresult", "\nentry other.Model$0");

        assertThat(ask("verify").exitCode()).isOne();
    }

    private void record(String example, String... options) throws IOException {
        program = example;
        Folders.delete(out());
        Invocation.of(Stream.concat(
                        Stream.of("submit", example, "--audit", "--out", out(), "--cluster", node.cluster()),
                        Stream.of(options))
                .toArray());
    }

    private void forgeTheReceipt() throws IOException {
        Account account = PartialAudit.accountOf(LoadedManifest.read(manifest()).manifest());
        edit(
                "receipt \\w+",
                "receipt "
                        + new Outcome(account.histories(), account.children(), Map.of(), List.of(), List.of())
                                .receipt());
    }

    private void assertNoWayPasses() {
        assertThat(worstExitCodes()).allSatisfy((_, code) -> assertThat(code).isOne());
    }

    private Map<String, Integer> worstExitCodes() {
        int parts = OBJECTS.size();
        return Map.of(
                "whole", ask("verify").exitCode(),
                "sample", ask("verify", "--sample=100%").exitCode(),
                "parts",
                        worstOf(IntStream.rangeClosed(1, parts)
                                .mapToObj(part -> ask("verify", "--part", part + "/" + parts))),
                "replays", worstOf(OBJECTS.stream().map(object -> ask("replay", object))));
    }

    private static int worstOf(Stream<Invocation> commands) {
        return commands.mapToInt(Invocation::exitCode).max().orElseThrow();
    }

    private Invocation ask(String command, String... more) {
        return Invocation.of(Stream.concat(Stream.of(command, program, "--out", out()), Stream.of(more))
                .toArray());
    }

    private void edit(String pattern, String replacement) throws IOException {
        String before = Files.readString(manifest());
        assertThat(before).containsPattern(pattern);
        Files.writeString(manifest(), before.replaceFirst(pattern, replacement));
    }

    private Path out() {
        return folder.resolve("out");
    }

    private Path manifest() {
        return folder.resolve("out.manifest");
    }
}
