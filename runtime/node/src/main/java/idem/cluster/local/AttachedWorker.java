package idem.cluster.local;

import idem.cluster.node.NodeSettings;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.threads.ProcStat;
import idem.cluster.store.Folders;
import idem.engine.errors.Errors;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the process running in which a server has its programs run, so that no program can fill the heap of the voter and the store. To the
 * cluster that is a worker on the same machine. It has the server's port and certificate, and a folder inside the server's.
 */
public final class AttachedWorker implements AutoCloseable {
    /** Has the options of the worker's JVM, between tabs, if this process is to have one. */
    private static final String OPTIONS_PROPERTY = "idem.worker.options";

    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** Its folder holds only what can be computed again. The first failures may be of a predecessor that is still ending. */
    private static final int FAILURES_TO_EMPTY_FOLDER = 5;

    private static final Duration LOOK = Duration.ofMillis(500);

    /** A limiter of CPU time stops a process too, but only for moments. */
    private static final int LOOKS_TO_END_STOPPED = 4;

    private static final Logger LOG = LoggerFactory.getLogger(AttachedWorker.class);

    private final Path folder;
    private final List<String> command = new ArrayList<>();
    private @Nullable Process process;
    private boolean stopping;

    private AttachedWorker(NodeSettings server, Duration warmUp, Duration grace) {
        folder = DataFolder.workerIn(server.data());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(System.getProperty(OPTIONS_PROPERTY, "").split("\t", -1)));
        command.addAll(WorkerMain.commandFor(server, folder, warmUp, grace));
    }

    /** Says whether this JVM was started as a server that has one. */
    public static boolean isExpected() {
        return System.getProperty(OPTIONS_PROPERTY) != null;
    }

    /** Returns at once. Call it while the server holds its folder. One that has no worker only deletes what an earlier one left. */
    public static AttachedWorker start(NodeSettings server, Duration warmUp, Duration grace) {
        var worker = new AttachedWorker(server, warmUp, grace);
        Thread.ofPlatform()
                .name("attached-worker")
                .daemon()
                .start(server.delegates() ? worker::keepRunning : worker::emptyFolder);
        return worker;
    }

    static String optionFor(List<String> workersOptions) {
        return "-D" + OPTIONS_PROPERTY + "=" + String.join("\t", workersOptions);
    }

    /** Has it hand its work over and exit, as SIGTERM does. */
    public synchronized CompletableFuture<?> leave() {
        stopping = true;
        if (process == null) {
            return CompletableFuture.completedFuture(null);
        }
        // The process's own method would close its input too, and so halt it.
        process.toHandle().destroy();
        return process.onExit();
    }

    @Override
    public synchronized void close() {
        stopping = true;
        if (process != null) {
            process.destroyForcibly();
        }
    }

    /** The system kills the worker when the thread that started it ends. */
    private void keepRunning() {
        int failures = 0;
        try {
            while (!isStopping()) {
                failures = runOnce() ? 0 : failures + 1;
                if (failures > 0) {
                    Thread.sleep(PAUSE);
                }
                if (failures == FAILURES_TO_EMPTY_FOLDER) {
                    emptyFolder();
                    failures = 0;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Says whether it worked until something ended it. */
    private boolean runOnce() throws InterruptedException {
        try {
            Process started = launch();
            int code = started == null ? 0 : awaitExit(started);
            if (!isStopping()) {
                LOG.warn("the node's worker has exited with code {}, and is started again", code);
            }
            return code != WorkerMain.CANNOT_RUN;
        } catch (IOException e) {
            LOG.warn("the node's worker can't be started: {}", e.getMessage());
            return false;
        } catch (RuntimeException | Error e) {
            Errors.report("the start of the node's worker", e);
            return false;
        }
    }

    /** Runs wait for a silent worker, which may be collecting garbage. One that a signal has stopped would keep them waiting in vain. */
    private static int awaitExit(Process worker) throws InterruptedException {
        Optional<String> before = Optional.empty();
        for (int unchanged = 0; !worker.waitFor(LOOK); ) {
            Optional<String> now = ProcStat.ifStopped(worker.pid());
            unchanged = now.isPresent() && now.equals(before) ? unchanged + 1 : 0;
            before = now;
            if (unchanged == LOOKS_TO_END_STOPPED) {
                LOG.warn("a signal has stopped the node's worker, and not its server, so the worker is ended");
                worker.destroyForcibly();
            }
        }
        return worker.exitValue();
    }

    private synchronized @Nullable Process launch() throws IOException {
        if (stopping) {
            return null;
        }
        var builder = new ProcessBuilder(command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        process = builder.start();
        return process;
    }

    private synchronized boolean isStopping() {
        return stopping;
    }

    private void emptyFolder() {
        try {
            Folders.delete(folder);
        } catch (IOException e) {
            LOG.warn("{} could not be deleted: {}", folder, e.toString());
        }
    }
}
