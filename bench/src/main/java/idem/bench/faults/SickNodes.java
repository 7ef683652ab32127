package idem.bench.faults;

import idem.cluster.local.LocalNode;
import idem.testkit.simulation.SickMachines;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Inflicts {@link SickMachines} on node processes, or leaves them all well. A thread for each node does that until this is closed. */
public final class SickNodes implements AutoCloseable {
    private static final long SPELL_NS = SickMachines.SPELL.toNanos();

    private final @Nullable SickMachines sick;
    private final List<Throttle> throttles = new ArrayList<>();
    private final List<CompletableFuture<?>> keepers = new ArrayList<>();
    private final CountDownLatch submission = new CountDownLatch(1);
    private final CountDownLatch end = new CountDownLatch(1);
    private volatile long submittedNs;

    /**
     * What was measured of one node.
     *
     * @param sickS for how long it was slowed down, before the submission too
     * @param usedS the CPU time that it used meanwhile
     */
    public record Suffered(int node, double sickS, double usedS) {}

    private SickNodes(@Nullable SickMachines sick) {
        this.sick = sick;
    }

    public static SickNodes none() {
        return new SickNodes(null);
    }

    public static SickNodes of(SickMachines sick) {
        if (!System.getProperty("os.name").equals("Linux")) {
            throw new IllegalArgumentException("sick nodes need Linux");
        }
        return new SickNodes(sick);
    }

    /** Takes charge of a cluster's nodes, which have so many cores each. Call it once, before they start. */
    public void afflict(List<LocalNode> nodes, int cores) {
        SickMachines timetable = sick;
        if (timetable == null) {
            return;
        }
        for (LocalNode node : nodes) {
            var throttle = new Throttle(node::process, cores);
            throttles.add(throttle);
            keepers.add(CompletableFuture.runAsync(
                    () -> keepSick(node.index(), throttle, timetable),
                    Thread.ofPlatform().daemon().name("sick-" + node.index())::start));
        }
    }

    /** Starts the first spell. */
    public void submitted() {
        submittedNs = System.nanoTime();
        submission.countDown();
    }

    /** Lists the nodes that have been sick. */
    public List<Suffered> suffered() {
        List<Suffered> all = new ArrayList<>();
        for (int node = 0; node < throttles.size(); node++) {
            Throttle throttle = throttles.get(node);
            if (throttle.sickNs() > 0) {
                all.add(new Suffered(node, throttle.sickNs() / 1e9, throttle.usedNs() / 1e9));
            }
        }
        return all;
    }

    /** Makes every node well, and waits until none is stopped for its sickness. */
    @Override
    public void close() {
        end.countDown();
        submission.countDown();
        keepers.forEach(CompletableFuture::join);
    }

    boolean areAny() {
        return sick != null;
    }

    /** Must be told before a fault pauses a node and after it resumes the node, or the next turn would end that pause. */
    void setPaused(LocalNode node, boolean paused) {
        if (areAny()) {
            throttles.get(node.index()).setOverruled(paused);
        }
    }

    private void keepSick(int machine, Throttle throttle, SickMachines timetable) {
        try {
            while (end.getCount() > 0) {
                boolean isEarly = submission.getCount() > 0;
                long sinceNs = System.nanoTime() - submittedNs;
                int slowdown =
                        timetable.slowdown(machine, isEarly ? SickMachines.BEFORE_SUBMISSION : sinceNs / SPELL_NS);
                if (slowdown > 1) {
                    throttle.cycle(slowdown);
                } else if (isEarly) {
                    submission.await();
                } else {
                    var _ = end.await(SPELL_NS - sinceNs % SPELL_NS, TimeUnit.NANOSECONDS);
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("node " + machine + " is no longer kept sick", e);
        }
    }
}
