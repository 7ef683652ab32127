package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.verifier.stored.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What voters' logs say of how a run can be started from its beginning, and of how far it had got.
 *
 * @param attempt see {@link QueueTicket#attempt}
 * @param state as it was submitted, or null if those logs only have the run as stopped
 * @param earlierBuilds how many {@link Origin#earlierBuilds} it had when that state was made. No other build can use the state.
 */
public record RunStart(
        @Tag(1) RunSerial serial,
        @Tag(2) int attempt,
        @Tag(3) Stage stage,
        @Tag(4) @Nullable RunState state,
        @Tag(5) int earlierBuilds) {
    private static final Comparator<RunStart> PROGRESS = Comparator.comparing(
                    (RunStart start) -> start.stage == Stage.STOPPED)
            .thenComparingInt(RunStart::attempt)
            .thenComparing(RunStart::stage);

    /** How far an attempt has got. */
    public enum Stage {
        /** It is in the queue, or has left that and has never been placed. */
        @Tag(1)
        WAITING,
        @Tag(2)
        BEGUN,
        @Tag(3)
        STOPPED
    }

    public static RunStart of(RunRecord run) {
        int attempt = run.ticket().attempt();
        if (!run.isRunning()) {
            return new RunStart(run.serial(), attempt, Stage.STOPPED, null, 0);
        }
        boolean waits = run.isQueued() || !run.state().execution().hasBegun();
        return new RunStart(
                run.serial(),
                attempt,
                waits ? Stage.WAITING : Stage.BEGUN,
                run.state().asSubmitted(blob -> blob),
                run.origin().earlierBuilds().size());
    }

    public boolean isWaiting() {
        return stage == Stage.WAITING;
    }

    /** Says whether there is a state, and a run with this origin can use it. */
    public boolean suits(@Nullable Origin origin) {
        return state != null
                && Objects.requireNonNullElse(origin, Origin.UNKNOWN)
                                .earlierBuilds()
                                .size()
                        == earlierBuilds;
    }

    public List<BlobRef> blobs() {
        return state == null ? List.of() : state.durableBlobs();
    }

    public RunStart withBlobs(UnaryOperator<BlobRef> change) {
        return new RunStart(serial, attempt, stage, state == null ? null : state.asSubmitted(change), earlierBuilds);
    }

    /** Returns this for a run that something else than the logs shows to have left the queue. */
    public RunStart noLongerWaiting() {
        return new RunStart(serial, attempt, isWaiting() ? Stage.BEGUN : stage, state, earlierBuilds);
    }

    /** Returns this for a run that is to go back to the queue, and to its beginning. */
    public RunStart waitingAgain() {
        return new RunStart(serial, attempt, Stage.WAITING, state, earlierBuilds);
    }

    /** One log may be older than another, so this takes the furthest stage, and the state for the latest build. */
    RunStart merge(RunStart other) {
        RunStart further = PROGRESS.compare(this, other) > 0 ? this : other;
        RunStart wired = other.state == null || earlierBuilds > other.earlierBuilds ? this : other;
        return new RunStart(further.serial, further.attempt, further.stage, wired.state, wired.earlierBuilds);
    }
}
