package idem.cluster.node.subprocess;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.cluster.local.StartCache;
import idem.cluster.time.Tasks;
import idem.cluster.warmup.Exercise;
import idem.engine.plan.SecondCheck;
import idem.engine.plan.Submission;
import idem.verifier.JvmSettings;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Does the {@link SecondCheck} in a process of its own. Even a small program's can take hundreds of megabytes, and must not
 * take them from the control group and other runs. The process stays for the next check, since a new one would need half a second
 * to load and compile its code, unless it has grown large. Only one thread at a time may use it.
 *
 * <pre>
 * standard input, for each check:  length:4 | originals | length:4 | plan
 * standard output, for each check: objects:1 | length:4 | the objection
 * </pre>
 */
public final class CheckProcess {
    /** It is only a limit: the process takes what its check needs. */
    private static final long LEAST_HEAP_BYTES = 2L << 30;

    private static final String REHEARSE = "rehearse";
    private static final int REHEARSALS = 20;
    /** A process whose heap has grown beyond this ends, to give the memory back. */
    private static final long MOST_KEPT_BYTES = 128 << 20;

    private static final Duration LOOK = Duration.ofSeconds(1);
    /** Looks are counted instead of time, since a pause of the whole machine stops both processes. */
    private static final int MOST_IDLE_LOOKS = 10;

    private final Process process;
    private CompletableFuture<?> sent = CompletableFuture.completedFuture(null);

    /** The code whose plan the process is waiting for. */
    private byte @Nullable [] begun;

    /** How many verdicts will come first that nobody wants. */
    private int unwanted;

    CheckProcess(Process process) {
        this.process = process;
    }

    public static void main(String[] arguments) throws IOException {
        endWithParent();
        var in = new DataInputStream(System.in);
        if (List.of(arguments).contains(REHEARSE)) {
            rehearse(in);
        }
        var out = new DataOutputStream(OwnOutput.open());
        while (checkNext(in, out) && Runtime.getRuntime().totalMemory() <= MOST_KEPT_BYTES) {}
        System.exit(0);
    }

    /** Returns whether the code passed. If it did not, its check may have left a thread running, or a class half initialized. */
    private static boolean checkNext(DataInputStream in, DataOutputStream out) throws IOException {
        byte[] originals = read(in);
        CompletableFuture<byte[]> plan =
                Tasks.call(() -> read(in), Thread.ofPlatform().daemon()::start);
        var passed = new AtomicBoolean();
        Optional<String> objection = SecondCheck.objectionTo(
                () -> {
                    passed.set(true);
                    return plan.join();
                },
                originals);
        // The node would take a broken pipe for a process that was killed.
        plan.join();
        out.writeBoolean(objection.isPresent());
        write(out, objection.orElse("").getBytes(UTF_8));
        return passed.get();
    }

    static void endWithParent() {
        var _ = ProcessHandle.current()
                .parent()
                .map(node -> node.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
    }

    /** Most of a new process's check goes on loading and compiling the check itself. So it practises until there is code to read. */
    private static void rehearse(InputStream in) throws IOException {
        Submission exercise =
                Submission.inShards(Verifier.check(ProgramSource.ofClass(Exercise.class), MemoryInput.EMPTY), 1);
        for (int left = REHEARSALS; left > 0 && in.available() == 0; left--) {
            var _ = SecondCheck.objectionTo(exercise.plan(), exercise.originals());
        }
    }

    public static Process start() throws IOException {
        return start(CheckProcess.class, List.of());
    }

    /** Starts one that is not needed yet. */
    public static Process startSpare() throws IOException {
        return start(CheckProcess.class, List.of(REHEARSE));
    }

    public static Process start(Class<?> main, List<String> arguments) throws IOException {
        long heapBytes = Math.max(LEAST_HEAP_BYTES, Runtime.getRuntime().maxMemory());
        List<String> command = commandOf(main, heapBytes);
        command.addAll(arguments);
        return new ProcessBuilder(OwnOutput.keptApart(command))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Returns the command for a JVM that starts quickly, and has no optimizing compiler. */
    public static List<String> commandOf(Class<?> main, long heapBytes) {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        // The cache is of full use only with the options that it was made with.
        command.addAll(JvmSettings.forAnotherProcess());
        StartCache.ofThisBuild().filter(StartCache::exists).ifPresent(cache -> command.addAll(cache.optionsToUse()));
        Collections.addAll(
                command,
                "-Xms48m",
                "-Xmx" + (heapBytes >> 20) + "m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName());
        return command;
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Says whether it has yet to read what it has been sent. */
    boolean isBehind() {
        return !sent.isDone();
    }

    /** Has it begin with the code, which is nearly all of its work, unless it has begun with the same. It does not block. */
    void begin(byte[] originals) {
        if (!Arrays.equals(begun, originals)) {
            dropBegun();
            send(originals);
            begun = originals;
        }
    }

    /** Ends the check that has begun, if any, by giving it an empty plan. It does not block. */
    void dropBegun() {
        if (begun != null) {
            send(new byte[0]);
            unwanted++;
            begun = null;
        }
    }

    /** Says why a plan must not run, if so. It blocks, and throws if the process has ended, or has been stopped. */
    Optional<String> objectionTo(byte[] plan, byte[] originals) throws IOException {
        begin(originals);
        send(plan);
        begun = null;
        Thread watch = Thread.startVirtualThread(() -> endIfIdle(process));
        try {
            for (; unwanted > 0; unwanted--) {
                var _ = readVerdict();
            }
            return readVerdict();
        } catch (EOFException e) {
            throw new IOException(
                    "it ended with exit code " + process.onExit().join().exitValue(), e);
        } finally {
            watch.interrupt();
        }
    }

    void end() {
        process.destroyForcibly();
    }

    private Optional<String> readVerdict() throws IOException {
        var in = new DataInputStream(process.getInputStream());
        boolean objects = in.readBoolean();
        String objection = new String(read(in), UTF_8);
        return objects ? Optional.of(objection) : Optional.empty();
    }

    /** A write fails only if the process has ended, which the reader of its verdict finds out. */
    private void send(byte[] blob) {
        sent = sent.thenCompose(_ -> Tasks.call(
                () -> {
                    write(new DataOutputStream(process.getOutputStream()), blob);
                    return true;
                },
                Thread.ofPlatform().name("to-check").daemon()::start));
    }

    private static void write(DataOutputStream out, byte[] blob) throws IOException {
        out.writeInt(blob.length);
        out.write(blob);
        out.flush();
    }

    private static byte[] read(DataInputStream in) throws IOException {
        byte[] blob = new byte[in.readInt()];
        in.readFully(blob);
        return blob;
    }

    /** A check waits for nothing, so one that uses no CPU at all has been stopped, and would hold up every later one. */
    static void endIfIdle(Process process) {
        Optional<Duration> used = Optional.empty();
        try {
            for (int idleLooks = 0; idleLooks < MOST_IDLE_LOOKS && !process.waitFor(LOOK); ) {
                Optional<Duration> before = used;
                used = process.info().totalCpuDuration();
                idleLooks = used.isPresent() && used.equals(before) ? idleLooks + 1 : 0;
            }
            if (process.isAlive()) {
                process.destroyForcibly();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
