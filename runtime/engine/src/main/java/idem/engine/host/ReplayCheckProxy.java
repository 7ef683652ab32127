package idem.engine.host;

import idem.engine.futures.ValueBatch;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.run.ExecutionState;
import idem.engine.run.Owner;
import idem.engine.shard.Shard;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Answers for a shard in a long call, when the coordinator asks whether the replays agree with what it has seen. Such a shard
 * can't answer for itself, but has nothing to compare unless one of its sources has been replaced since it last
 * settled with them. It is thread-safe.
 */
final class ReplayCheckProxy {
    /** A shard that keeps a worker for so long and takes no mail is in a call that can't be suspended, or fused with one that is. */
    private static final int TICKS_IN_LONG_CALL = 50;

    /** The incarnations from which it has anything, in its state or in its mail. */
    private final Set<ValueBatch.Origin> sources = ConcurrentHashMap.newKeySet();

    private final AtomicInteger ticksInCall = new AtomicInteger();

    /** Mail that is sent from now on is taken only from these. */
    private volatile List<Owner> owners = List.of();

    /** A checkpoint may hold what any incarnation sent. */
    void hearOfState(Shard built) {
        built.sources().stream()
                .forEach(source -> hearFrom(new ValueBatch.Origin(source, ExecutionState.FIRST_INCARNATION)));
    }

    /** Hears of mail, before it is queued. */
    void hearOfMail(ValueBatch.Origin source) {
        if (!source.isFencedOffBy(owners)) {
            hearFrom(source);
        }
    }

    void hearFrom(ValueBatch.Origin source) {
        if (!sources.contains(source)) {
            sources.add(source);
        }
    }

    /** Hears of owners that the shard was made with, or that are already in its mail. */
    void follow(List<Owner> latest) {
        owners = latest;
    }

    /** Hears that a tick has found the shard on a worker. */
    void tickInCall() {
        ticksInCall.incrementAndGet();
    }

    /** Hears that the shard is taking its mail, and so is in no call. */
    void leaveCall() {
        ticksInCall.setRelease(0);
    }

    boolean isInLongCall() {
        return ticksInCall.get() >= TICKS_IN_LONG_CALL;
    }

    /** A shard that is {@code starved}, by others' long calls, can't answer either. */
    ReplayAgreement agreementOf(Shard running, boolean starved) {
        if (starved || isInLongCall()) {
            List<Owner> latest = owners;
            int epoch = Owner.latestIncarnation(latest);
            int settled = running.settledEpoch();
            if (epoch > ExecutionState.FIRST_INCARNATION
                    && sources.stream()
                            .noneMatch(source ->
                                    latest.get(source.shard()).since() > Math.max(source.incarnation(), settled))) {
                return running.agreementAsBystander(epoch);
            }
        }
        return running.agreement();
    }
}
