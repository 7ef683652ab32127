package idem.cluster.node.subprocess;

import static java.util.Objects.requireNonNull;

import idem.api.spi.InputReader;
import idem.engine.frames.ProgramThread;
import idem.engine.plan.LoadedProgram;
import idem.engine.plan.ProgramCache;
import idem.engine.replay.Replayer;
import idem.engine.replay.Replays;
import idem.engine.replay.Verdict;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays samples in a process without the optimizing compiler, and so without kernels. All of a node's runs share it. It is
 * started when it is first needed, and ends with the node, or when it has long had nothing to do. It is thread-safe.
 *
 * <pre>
 * standard input, for each sample:  length:4 | plan, or nothing for the last one | length:4 | sample | most nanoseconds:8
 * standard output:                  length:4 | verdict
 * </pre>
 */
public final class ReplayProcess implements Replayer, AutoCloseable {
    private static final Duration IDLE = Duration.ofMinutes(5);
    private static final Duration START = Duration.ofSeconds(30);
    private static final Path NICE = Path.of("/usr/bin/nice");

    /** What a process is charged that died before its time could be read. */
    private static final long LOST_NS = 1_000_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(ReplayProcess.class);

    /** Whoever has set it may use the fields below. */
    private final AtomicBoolean isBusy = new AtomicBoolean();

    private volatile @Nullable Process process;
    private volatile boolean isClosed;
    private WeakReference<byte @Nullable []> loadedPlan = new WeakReference<>(null);
    private long chargedNs;

    public static void main(String[] arguments) throws InterruptedException {
        var work = new Semaphore(0);
        new ProgramThread(
                        () -> {
                            try {
                                serve(work::release);
                            } catch (IOException nodeHasGone) {
                                // Nobody is left to tell.
                            } finally {
                                Runtime.getRuntime().halt(0);
                            }
                        },
                        "replay")
                .start();
        while (work.tryAcquire(IDLE.toSeconds(), TimeUnit.SECONDS)) {
            work.drainPermits();
        }
        Runtime.getRuntime().halt(0);
    }

    private static void serve(Runnable onSample) throws IOException {
        var in = new DataInputStream(System.in);
        var out = new DataOutputStream(OwnOutput.open());
        var programs = new ProgramCache();
        for (LoadedProgram program = null; ; ) {
            byte[] plan = in.readNBytes(in.readInt());
            byte[] sample = in.readNBytes(in.readInt());
            long mostNs = in.readLong();
            onSample.run();
            program = plan.length == 0 ? requireNonNull(program) : programs.load(plan, _ -> {}, _ -> InputReader.NONE);
            long startNs = System.nanoTime();
            Verdict verdict = Replays.judge(
                    sample,
                    program,
                    () -> System.nanoTime() - startNs > mostNs,
                    ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
            write(out, Verdict.CODEC.encode(verdict));
            out.flush();
        }
    }

    /** A sample that comes while another is being replayed is passed over. */
    @Override
    public CompletableFuture<Verdict> replay(byte[] plan, byte[] sample, long mostNs) {
        if (isClosed || !isBusy.compareAndSet(false, true)) {
            return CompletableFuture.completedFuture(Verdict.NOTHING);
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return ask(plan, sample, mostNs);
                    } catch (IOException e) {
                        LOG.info("a spot check was lost with its process: {}", e.toString());
                        end();
                        return Verdict.NOTHING.costing(LOST_NS, 0);
                    } finally {
                        isBusy.set(false);
                    }
                },
                Thread.ofPlatform().name("spot-check").daemon()::start);
    }

    @Override
    public void close() {
        isClosed = true;
        end();
    }

    private void end() {
        Optional.ofNullable(process).ifPresent(Process::destroyForcibly);
        process = null;
    }

    @SuppressWarnings("ReferenceEquality") // A host always gives the same array.
    private Verdict ask(byte[] plan, byte[] sample, long mostNs) throws IOException {
        Process running = process;
        if (running == null || !running.isAlive()) {
            running = start();
            process = running;
            loadedPlan.clear();
            chargedNs = 0;
        }
        boolean isLoaded = loadedPlan.get() == plan;
        loadedPlan = new WeakReference<>(plan);
        var answered = new CompletableFuture<Boolean>();
        Process watched = running;
        var _ = answered.completeOnTimeout(false, START.toNanos() + mostNs, TimeUnit.NANOSECONDS)
                .thenApply(inTime -> inTime ? watched : watched.destroyForcibly());
        try {
            var out = new DataOutputStream(running.getOutputStream());
            write(out, isLoaded ? new byte[0] : plan);
            write(out, sample);
            out.writeLong(mostNs);
            out.flush();
            var in = new DataInputStream(running.getInputStream());
            byte[] answer = new byte[in.readInt()];
            in.readFully(answer);
            long costNs = running.info()
                    .totalCpuDuration()
                    .map(used -> used.toNanos() - chargedNs)
                    .orElse(LOST_NS);
            chargedNs += costNs;
            return Verdict.CODEC.decode(answer).costing(isLoaded ? costNs : 0, isLoaded ? 0 : costNs);
        } finally {
            answered.complete(true);
        }
    }

    private static Process start() throws IOException {
        // It then takes a quarter of a core that the node wants too.
        List<String> command =
                new ArrayList<>(Files.isExecutable(NICE) ? List.of(NICE.toString(), "-n", "5") : List.of());
        command.addAll(OwnOutput.keptApart(CheckProcess.commandOf(ReplayProcess.class, 512L << 20)));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    private static void write(DataOutputStream out, byte[] bytes) throws IOException {
        out.writeInt(bytes.length);
        out.write(bytes);
    }
}
