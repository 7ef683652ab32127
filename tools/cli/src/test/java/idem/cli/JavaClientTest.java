package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import idem.client.IdemClient;
import idem.client.IdemException;
import idem.client.IdemException.Kind;
import idem.client.LogLine;
import idem.client.Outcome;
import idem.client.Run;
import idem.client.RunStatus;
import idem.client.RunStatus.Phase;
import idem.client.Submission;
import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class JavaClientTest {
    @TempDir
    static Path shared;

    private static ClientFixture fixture;
    private static Submission pricing;

    @TempDir
    Path folder;

    private IdemClient idem;

    @BeforeAll
    static void startCluster() throws Exception {
        fixture = ClientFixture.start(shared);
        pricing = Submission.ofJar(fixture.jar()).entry("Pricing").set("total", "60");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        fixture.close();
    }

    @BeforeEach
    void open() throws IOException {
        Files.writeString(fixture.pids(), "");
        idem = new IdemClient(fixture.cluster().folder(), fixture.command().toString(), _ -> {});
    }

    @AfterEach
    void closingLeavesNoProcess() throws IOException {
        idem.close();
        assertThat(liveProcesses()).isEmpty();
        assertThatIllegalStateException().isThrownBy(idem::runs);
    }

    @Test
    void relativePathsMeanWhatTheyDoToTheCaller() throws Exception {
        Path tonight = Files.createDirectories(folder.resolve("tonight/in")).getParent();
        Files.writeString(tonight.resolve("in/settings.csv"), "key,value\ntotal,60\n");
        Path elsewhere = Files.createDirectories(folder.resolve("elsewhere/in")).getParent();
        Files.writeString(elsewhere.resolve("in/settings.csv"), "key,value\ntotal,7\n");
        Process caller = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Duser.dir=" + tonight,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Nightly.class.getName(),
                        fixture.cluster().folder().toString(),
                        fixture.command().toString(),
                        fixture.jar().toString())
                .directory(elsewhere.toFile())
                .redirectErrorStream(true)
                .start();

        String said = new String(caller.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(said).contains(idem.submit(pricing).await().receipt());
        assertThat(tonight.resolve("out.manifest")).exists();
    }

    /** Prints the receipt of a run on the folder {@code in}. */
    static final class Nightly {
        private Nightly() {}

        public static void main(String[] words) throws InterruptedException {
            try (var client = new IdemClient(Path.of(words[0]), words[1], _ -> {})) {
                Run run = client.submit(
                        Submission.ofJar(Path.of(words[2])).entry("Pricing").input(Path.of("in")));
                System.out.println(run.await(Path.of("out")).receipt());
            }
        }
    }

    @Test
    void aRunReadsTheResultsOfAnEarlierOne() throws Exception {
        Run earlier = idem.submit(pricing.set("shares", "4"));
        var _ = earlier.await(folder.resolve("prices"));
        Path echo = folder.resolve("echo.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Echo", echo);

        Outcome later = idem.submit(Submission.ofJar(echo).inputFrom(earlier)).await(folder.resolve("out"));

        Path first =
                folder.resolve("prices").resolve(Files.readString(later.files().get("name.txt")));
        assertThat(later.files().get("echo.txt")).hasSameBinaryContentAs(first);
        assertThat(Invocation.of("verify", echo, "--input", folder.resolve("prices"), "--out", folder.resolve("out"))
                        .exitCode())
                .isZero();
    }

    @Test
    void aRunReadsTheResultsOfSeveralAndItsManifestNamesThem() throws Exception {
        Submission hello = Submission.ofExample("hello");
        Run first = idem.submit(hello);
        Run second = idem.submit(hello);
        var _ = first.await();
        var _ = second.await();

        var _ = idem.submit(hello.inputFrom(first).inputFrom("day=2", second)).await(folder.resolve("out"));

        assertThat(folder.resolve("out.manifest"))
                .content()
                .contains(" input-from=" + first.identity() + " input-from=" + second.identity() + "\n")
                .containsPattern("input \\w+ day=2/hello.txt\ninput \\w+ hello.txt\n");
        var _ = first.fetch(folder.resolve("in"));
        Files.copy(
                folder.resolve("in/hello.txt"),
                Files.createDirectory(folder.resolve("in/day=2")).resolve("hello.txt"));
        assertThat(Invocation.of("verify", "hello", "--input", folder.resolve("in"), "--out", folder.resolve("out"))
                        .exitCode())
                .isZero();
        assertThatThrownBy(() -> idem.submit(hello.inputFrom(first, second)))
                .hasMessageContaining("give each a folder");
        for (Submission both : List.of(
                hello.inputFrom(first).inputFrom(second),
                hello.inputFrom("day", first).inputFrom("day", second))) {
            assertThatThrownBy(() -> idem.submit(both)).hasMessageContaining("both have a result");
        }
        assertThatThrownBy(() -> idem.submit(hello.inputFrom("../up", first))).hasMessageContaining("one is ../up");
    }

    @Test
    void aRunReusesTheTasksOfAnEarlierOneUntilThatIsDeleted() throws Exception {
        Path jar = folder.resolve("what-if.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/WhatIf", jar);
        Submission model = Submission.ofJar(jar);
        Run base = idem.submit(model.set("last", "1"));
        var _ = base.await();

        Run edit = idem.submit(model.set("last", "2").reuse(base));
        Path out = folder.resolve("out");
        var _ = edit.await(out);

        String cluster = "--cluster=" + fixture.cluster().folder();
        assertThat(Invocation.of("wait", cluster, edit.identity()).out())
                .containsPattern("tasks reused from run " + base.number() + ": [1-8],");
        assertThat(Files.readAllLines(folder.resolve("out.manifest")).get(1)).endsWith(" base=" + base.identity());
        assertThat(Invocation.of("verify", jar, "--set", "last=2", "--out", out).exitCode())
                .isZero();
        assertThat(Invocation.of("submit", cluster, jar, "--set", "last=2", "--audit", "--reuse", base.identity())
                        .out())
                .contains("nothing is reused, since a run with --audit");

        assertThat(rememberedFiles(base)).isNotEmpty();
        base.delete();
        while (!rememberedFiles(base).isEmpty()) {
            Thread.sleep(50);
        }
        Invocation orphan = Invocation.of("submit", cluster, jar, "--set", "last=2", "--reuse", base.identity());
        assertThat(orphan.exitCode()).isZero();
        assertThat(orphan.err()).contains("warning: nothing is reused");
    }

    @Test
    void aRunIsRememberedUnasked() throws Exception {
        Path jar = folder.resolve("what-if.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/WhatIf", jar);
        Run base = idem.submit(Submission.ofJar(jar).set("last", "1"));
        var _ = base.await();

        assertThat(Invocation.of(
                                "submit",
                                "--cluster",
                                fixture.cluster().folder(),
                                jar,
                                "--set=last=1",
                                "--reuse",
                                base.identity())
                        .out())
                .containsPattern("objects skipped: (\\d+) of \\1, whose logs are those of run " + base.number());
    }

    private static List<Path> rememberedFiles(Run run) throws IOException {
        String name = Sha256.of(run.identity().getBytes(StandardCharsets.UTF_8));
        try (Stream<Path> nodes = Files.list(fixture.cluster().folder())) {
            return nodes.map(node -> node.resolve("data/remembered").resolve(name))
                    .filter(Files::exists)
                    .toList();
        }
    }

    @Test
    void aRunCanBeAuditedAndConfirmingItTakesNodesForATwin() throws InterruptedException {
        assertThatThrownBy(() -> idem.submit(pricing.confirm(true))).hasMessageContaining("--twin");
        assertThat(idem.submit(pricing.set("shares", "4").confirm(false).audit())
                        .await(folder.resolve("out"))
                        .files())
                .containsKey("idem-audit/0");
    }

    @Test
    void oneProcessRunsManyCommandsAndThisJvmIsLeftAsItWas() throws Exception {
        Locale locale = Locale.getDefault();
        TimeZone zone = TimeZone.getDefault();
        Locale.setDefault(Locale.GERMANY);
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        try {
            String note = "Zürich, \"Q3\" = 東京";
            Submission keyed =
                    pricing.set("shares", "4").set("note", note).name("Q3").key("java-q3");
            Run run = idem.submit(keyed);
            Outcome outcome = run.await(folder.resolve("out"));

            assertThat(outcome.files()).containsOnlyKeys("note.txt", "price.txt");
            assertThat(Files.readString(outcome.files().get("note.txt"))).isEqualTo(note);
            assertThat(outcome.files().get("price.txt")).hasContent("15");
            assertThat(folder.resolve("out.manifest")).content().contains(outcome.receipt());
            assertThat(run.fetch(folder.resolve("again")).get("price.txt")).hasContent("15");
            assertThat(idem.submit(keyed).identity()).isEqualTo(run.identity());
            assertThat(idem.runWithKey("java-q3").map(Run::identity)).contains(run.identity());
            assertThat(idem.runWithKey("nobody's")).isEmpty();
            assertThat(idem.run(Long.toString(run.number())).status())
                    .isEqualTo(new RunStatus(run.number(), run.identity(), "Q3", "java-q3", Phase.FINISHED, 2, ""))
                    .isIn(idem.runs());
            while (run.logs().isEmpty()) {
                Thread.sleep(50);
            }
            assertThat(run.logs("pricer")).extracting(LogLine::text).containsExactly("note: " + note);
            assertThat(Files.readAllLines(fixture.pids())).hasSize(1);
            assertThat(Locale.getDefault()).isEqualTo(Locale.GERMANY);
            assertThat(TimeZone.getDefault().getID()).isEqualTo("Asia/Tokyo");
        } finally {
            Locale.setDefault(locale);
            TimeZone.setDefault(zone);
        }
    }

    @Test
    void failuresCarryTheReport() throws Exception {
        Run failing = idem.submit(pricing.set("shares", "0"));

        assertThat(failure(Kind.RUN_FAILED, failing::await))
                .hasMessageContainingAll("pricer halted", "ArithmeticException", "Pricing.java:");
        assertThat(failure(Kind.REFUSED, () -> idem.submit(pricing.entry("ByTheClock")))
                        .json())
                .contains("refusals", "nanoTime");
        assertThat(failure(Kind.BAD_INPUT, () -> idem.submit(Submission.ofExample("--nothing"))))
                .hasMessageContaining("neither a jar file nor an example");
        try (var missing = new IdemClient(folder, folder.resolve("idem").toString(), _ -> {})) {
            assertThat(failure(Kind.PROCESS_FAILED, missing::runs)).hasMessageContaining("can't start");
        }
    }

    @Test
    void aWaitEndsWithItsTimeoutAnInterruptACrashOrACancel() throws Exception {
        Run run = idem.submit(pricing.set("endless", "true"));
        failure(Kind.NOT_OVER, () -> run.await(null, Duration.ofMillis(1)));

        var interrupted = new CompletableFuture<Throwable>();
        beginWaiting(run, "first", interrupted).interrupt();
        assertThat(interrupted.get()).isInstanceOf(InterruptedException.class);
        assertThat(liveProcesses()).isEmpty();

        var crashed = new CompletableFuture<Throwable>();
        beginWaiting(run, "second", crashed);
        liveProcesses().getFirst().destroyForcibly();
        assertThat(crashed.get()).hasMessageContaining("ended with exit code 137 before it answered");

        var cancelled = new CompletableFuture<Throwable>();
        beginWaiting(run, "third", cancelled);
        assertThat(run.cancel().phase()).isEqualTo(Phase.CANCELLED);
        assertThat(((IdemException) cancelled.get()).kind()).isEqualTo(Kind.RUN_CANCELLED);
    }

    @Test
    void waitsShareOneProcessAndAnInterruptEndsOnlyItsOwn() throws Exception {
        Run run = idem.submit(pricing.set("endless", "true"));
        List<CompletableFuture<Throwable>> endings =
                Stream.generate(CompletableFuture<Throwable>::new).limit(8).toList();
        for (int wait = 1; wait < endings.size(); wait++) {
            beginWaiting(run, "out-" + wait, endings.get(wait));
        }

        beginWaiting(run, "out-0", endings.getFirst()).interrupt();

        assertThat(endings.getFirst().get()).isInstanceOf(InterruptedException.class);
        run.cancel();
        for (CompletableFuture<Throwable> ending : endings.subList(1, endings.size())) {
            assertThat(((IdemException) ending.get()).kind()).isEqualTo(Kind.RUN_CANCELLED);
        }
        assertThat(Files.readAllLines(fixture.pids())).hasSize(1);
    }

    /** Returns once the wait has made its folder. */
    private Thread beginWaiting(Run run, String out, CompletableFuture<Throwable> ending) throws InterruptedException {
        Thread waiter = Thread.ofPlatform()
                .start(() ->
                        ending.complete(catchThrowableOfType(Exception.class, () -> run.await(folder.resolve(out)))));
        while (!Files.exists(folder.resolve(out))) {
            Thread.sleep(20);
        }
        return waiter;
    }

    private static IdemException failure(Kind kind, ThrowingCallable call) {
        IdemException failure = catchThrowableOfType(IdemException.class, call);
        assertThat(failure.kind()).as(failure.getMessage()).isEqualTo(kind);
        return failure;
    }

    private static List<ProcessHandle> liveProcesses() throws IOException {
        return Files.readAllLines(fixture.pids()).stream()
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)))
                .flatMap(Optional::stream)
                .toList();
    }
}
