package idem.cluster.time;

import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.function.Supplier;

/** A task that sets its own next timer. Nobody else would, so it insists even while some run has filled the heap. */
record RepeatingTask(Loop loop, Supplier<Duration> gap, Runnable task) implements Runnable {
    @Override
    public void run() {
        try {
            task.run();
        } finally {
            schedule();
        }
    }

    void schedule() {
        while (true) {
            try {
                loop.after(Errors.orElse("the timing of a repeating task", gap, () -> Timeouts.RETRY), this);
                return;
            } catch (OutOfMemoryError full) {
                // Each try waits for a collection, and a heap that stays full restarts the node.
            }
        }
    }
}
