package idem.engine.host;

import idem.engine.errors.Errors;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.replay.Replayer;
import idem.engine.replay.Sample;
import idem.engine.replay.Verdict;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A host's part in spot checks: it takes samples, and has other hosts' replayed. The host calls it under its own lock. */
final class SpotChecker {
    /** Classes that take turns must all have had one. */
    private static final long OPEN_NS = 100_000_000;

    /** A call shares its core, so it may end this many times later than it would alone. */
    private static final int SHARING = 4;

    private final int node;
    private final Network network;
    private final LongSupplier nanoClock;
    private final AtomicLong same = new AtomicLong();
    private final AtomicLong unknown = new AtomicLong();
    private final AtomicLong costNs = new AtomicLong();
    private Replayer replayer = (_, _, _) -> CompletableFuture.completedFuture(Verdict.NOTHING);
    private volatile @Nullable Taking taking;

    /** A coordinator may be replaced before it has acted on a disagreement, so that is reported until the run stops. */
    private volatile byte @Nullable [] disagreement;

    private record Taking(Direction.TakeSample order, Sample sample, long sinceNs) {}

    SpotChecker(int node, Network network, LongSupplier nanoClock) {
        this.node = node;
        this.network = network;
        this.nanoClock = nanoClock;
    }

    void use(Replayer given) {
        replayer = given;
    }

    /** Returns the sample that is being taken, if any. Any thread may call it. */
    @Nullable
    Sample sample() {
        Taking now = taking;
        return now == null ? null : now.sample;
    }

    /** Returns a new sample, unless one is being taken. */
    Optional<Sample> begin(Direction.TakeSample order) {
        if (taking != null) {
            return Optional.empty();
        }
        var sample = new Sample(nanoClock, order.limits());
        taking = new Taking(order, sample, nanoClock.getAsLong());
        return Optional.of(sample);
    }

    void tick() {
        byte[] report = disagreement;
        if (report != null) {
            network.toCoordinator(report);
        }
        Taking now = taking;
        if (now == null) {
            return;
        }
        long nowNs = nanoClock.getAsLong();
        long overNs = nowNs - now.sinceNs - OPEN_NS;
        if (overNs >= 0 && (now.sample.close() || overNs > SHARING * now.sample.longestCallNs())) {
            taking = null;
            byte[] encoded = now.sample.take();
            long overheadNs = now.sample.overheadNs() + nanoClock.getAsLong() - nowNs;
            network.toHost(now.order.checker(), new Direction.Replay(now.order, node, overheadNs, encoded).toPacket());
        }
    }

    void replay(Direction.Replay asked, CompletableFuture<byte[]> plan) {
        Replayer chosen = replayer;
        var _ = plan.thenCompose(code ->
                        chosen.replay(code, asked.sample(), asked.order().mostReplayNs()))
                .exceptionally(failure -> {
                    if (!plan.isCompletedExceptionally()) {
                        Errors.report("the replay of a spot check", failure);
                    }
                    return Verdict.NOTHING;
                })
                .thenAccept(verdict -> {
                    same.addAndGet(verdict.same());
                    unknown.addAndGet(verdict.unknown());
                    costNs.addAndGet(asked.overheadNs() + verdict.cpuNs() + verdict.startNs());
                    byte[] report = new Report.Replayed(
                                    asked.order().check(), asked.source(), asked.overheadNs(), verdict)
                            .toPacket();
                    if (!verdict.difference().isEmpty()) {
                        disagreement = report;
                    }
                    network.toCoordinator(report);
                });
    }

    Map<String, Long> counters() {
        return Map.of(
                "stretches_same",
                same.get(),
                "stretches_unknown",
                unknown.get(),
                "spot_check_cpu_ms",
                costNs.get() / 1_000_000);
    }
}
