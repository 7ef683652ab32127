package idem.cli.command;

import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How long a command may wait for a run, from when this is made. */
public final class Deadline {
    private final @Nullable Duration timeout;
    private final long startNs = System.nanoTime();
    private volatile boolean isRunOver;

    /** Takes null for no limit. */
    public Deadline(@Nullable Duration timeout) {
        this.timeout = timeout;
    }

    public void hear(RunStatus run) {
        isRunOver = run.phase() != Phase.RUNNING;
    }

    public void throwIfPassed(String state) {
        if (timeout != null && System.nanoTime() - startNs >= timeout.toNanos()) {
            String stopped = "stopped waiting after " + timeout.toSeconds() + " s; ";
            throw isRunOver
                    ? CommandException.runFailed(stopped + "the run is over, but " + state)
                    : CommandException.notOver(stopped + state);
        }
    }

    /** Returns what a client is to do in place of giving up on an outage. */
    public Consumer<String> onOutage(String awaited, PrintWriter err) {
        return why -> {
            throwIfPassed(why);
            Errors.warn(err, "still waiting for " + awaited + ": " + why);
        };
    }
}
