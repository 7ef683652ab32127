package idem.cluster.node;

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
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Does the {@link SecondCheck} in a process of its own. Even a small program's can take hundreds of megabytes, and must not
 * take them from the control group and other runs.
 *
 * <pre>
 * standard input:  length:4 | originals | length:4 | plan
 * standard output: the objection, if the exit code says that there is one
 * </pre>
 */
final class CheckProcess {
    /** It is only a limit: the process takes what its check needs. */
    private static final long LEAST_HEAP_BYTES = 2L << 30;

    private static final String REHEARSE = "rehearse";
    private static final int REHEARSALS = 20;
    private static final int OBJECTS = 3;
    private static final int MOST_TRIES = 3;
    private static final Duration LOOK = Duration.ofSeconds(1);
    /** Looks are counted instead of time, since a pause of the whole machine stops both processes. */
    private static final int MOST_IDLE_LOOKS = 10;

    private final Process process;
    private final byte[] originals;
    private final CompletableFuture<?> originalsSent;

    /** Has a new process begin with the code, which is nearly all of its work. It does not block. */
    CheckProcess(Process process, byte[] originals) {
        this.process = process;
        this.originals = originals;
        originalsSent = Tasks.call(() -> send(process, originals), Thread::startVirtualThread);
    }

    public static void main(String[] arguments) throws IOException {
        endWithParent();
        var in = new DataInputStream(System.in);
        if (List.of(arguments).contains(REHEARSE)) {
            rehearse(in);
        }
        byte[] originals = in.readNBytes(in.readInt());
        CompletableFuture<byte[]> plan = Tasks.call(
                () -> in.readNBytes(in.readInt()), Thread.ofPlatform().daemon()::start);
        Optional<String> objection = SecondCheck.objectionTo(plan::join, originals);
        // The node would take a broken pipe for a process that was killed.
        plan.join();
        System.out.write(objection.orElse("").getBytes(UTF_8));
        System.out.flush();
        System.exit(objection.isPresent() ? OBJECTS : 0);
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

    /** Starts a process for the check. */
    interface Starter {
        Process start() throws IOException;
    }

    /** Says why a plan must not run, if so. It blocks. */
    static Optional<String> objectionTo(byte[] plan, byte[] originals) throws InterruptedException {
        return objectionTo(plan, originals, CheckProcess::start);
    }

    /** A process that was killed or stopped says nothing against the plan, so another is tried. */
    static Optional<String> objectionTo(byte[] plan, byte[] originals, Starter starter) throws InterruptedException {
        for (int tries = 1; ; tries++) {
            try {
                return new CheckProcess(starter.start(), originals).finish(plan);
            } catch (IOException e) {
                if (tries == MOST_TRIES) {
                    return Optional.of("the leader could not run a process for it (" + e.getMessage()
                            + "); see that its machine has memory to spare, and submit again");
                }
            }
        }
    }

    static Process start() throws IOException {
        return start(CheckProcess.class, List.of());
    }

    /** Starts one that is not needed yet. */
    static Process startSpare() throws IOException {
        return start(CheckProcess.class, List.of(REHEARSE));
    }

    static Process start(Class<?> main, List<String> arguments) throws IOException {
        long heapBytes = Math.max(LEAST_HEAP_BYTES, Runtime.getRuntime().maxMemory());
        List<String> command = commandOf(main, heapBytes);
        command.addAll(arguments);
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Returns the command for a JVM that starts quickly, and has no optimizing compiler. */
    static List<String> commandOf(Class<?> main, long heapBytes) {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        // The cache is of full use only with the options that it was made with.
        command.addAll(JvmSettings.OPTIONS);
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

    boolean isOf(byte[] code) {
        return Arrays.equals(originals, code);
    }

    void abandon() {
        process.destroyForcibly();
    }

    /** Says why a plan must not run, if so, and ends the process. It blocks. */
    Optional<String> finish(byte[] plan) throws IOException, InterruptedException {
        try {
            Thread.startVirtualThread(() -> endIfIdle(process));
            originalsSent.get();
            send(process, plan).close();
            String objection = new String(process.getInputStream().readAllBytes(), UTF_8);
            return switch (process.waitFor()) {
                case 0 -> Optional.empty();
                case OBJECTS -> Optional.of(objection);
                default -> throw new IOException("it ended with exit code " + process.exitValue());
            };
        } catch (ExecutionException e) {
            throw new IOException("it did not read the code", e);
        } finally {
            abandon();
        }
    }

    private static OutputStream send(Process process, byte[] blob) throws IOException {
        var out = new DataOutputStream(process.getOutputStream());
        out.writeInt(blob.length);
        out.write(blob);
        out.flush();
        return out;
    }

    /** A check waits for nothing, so one that uses no CPU at all has been stopped, and would hold up every later one. */
    private static void endIfIdle(Process process) {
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
