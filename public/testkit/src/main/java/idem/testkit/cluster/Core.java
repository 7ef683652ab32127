package idem.testkit.cluster;

import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Timeline;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The one core of one process, and all its loops. Tasks wait for it in order, and each keeps it busy for a while, so an
 * overloaded node is late with its packets and its timers alike.
 */
final class Core implements Loop {
    private static final long TASK_NS = 2_000;

    private final Timeline timeline;
    private final DoubleSupplier slowness;
    private final BooleanSupplier chargesForWork;
    private final Consumer<RuntimeException> onFailure;
    private final RandomGenerator random;
    private final Queue<Runnable> ready = new ArrayDeque<>();
    /** Like {@link System#nanoTime}, each process's clock starts anywhere. */
    private final long originNs;

    private long readNs;
    private long freeAtNs;
    private long busyNs;
    private boolean scheduled;
    private int pauses;
    private boolean dead;

    /** @param slowness how many times as long as usual everything takes just now */
    Core(
            Timeline timeline,
            Dice dice,
            DoubleSupplier slowness,
            BooleanSupplier chargesForWork,
            Consumer<RuntimeException> onFailure) {
        this.chargesForWork = chargesForWork;
        this.timeline = timeline;
        this.slowness = slowness;
        this.onFailure = onFailure;
        random = new SplittableRandom(dice.anyLong());
        originNs = dice.anyLong();
    }

    @Override
    public long nanoTime() {
        readNs = Math.max(readNs + 1, timeline.nowNs());
        return originNs + readNs;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        if (!dead) {
            ready.add(task);
            schedule();
        }
    }

    @Override
    public Timer after(Duration delay, Runnable task) {
        return after(delay.toNanos(), task);
    }

    Timer after(long delayNs, Runnable task) {
        var pending = new Pending(task);
        timeline.after(Math.max(0, delayNs), () -> {
            if (pending.task != null) {
                execute(pending);
            }
        });
        return pending;
    }

    @Override
    public <T> CompletableFuture<T> offload(Callable<T> work) {
        return Tasks.call(work, this);
    }

    /** Nothing of this process runs again, and nothing of it is tidied up. */
    @Override
    public void close() {
        dead = true;
        ready.clear();
    }

    /** Keeps the core busy with what takes a usual machine so long. */
    void spend(long usualNs) {
        long ns = scaled(usualNs);
        freeAtNs = Math.max(freeAtNs, timeline.nowNs()) + ns;
        busyNs += ns;
    }

    @Override
    public void charge(long usualNs) {
        if (chargesForWork.getAsBoolean()) {
            spend(usualNs);
        }
    }

    long scaled(long usualNs) {
        return (long) (usualNs * slowness.getAsDouble());
    }

    long busyNs() {
        return busyNs;
    }

    void pause() {
        pauses++;
    }

    void resume() {
        pauses--;
        schedule();
    }

    private void schedule() {
        if (!scheduled && pauses == 0 && !ready.isEmpty()) {
            scheduled = true;
            timeline.after(Math.max(0, freeAtNs - timeline.nowNs()), this::runNext);
        }
    }

    private void runNext() {
        Runnable task = pauses == 0 ? ready.poll() : null;
        if (task != null) {
            spend(TASK_NS);
            try {
                task.run();
            } catch (RuntimeException e) {
                onFailure.accept(e);
            }
        }
        scheduled = false;
        schedule();
    }

    private static final class Pending implements Timer, Runnable {
        @Nullable
        Runnable task;

        Pending(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }
}
