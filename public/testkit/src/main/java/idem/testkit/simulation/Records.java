package idem.testkit.simulation;

import static java.util.Objects.requireNonNull;

import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SkipReport;
import idem.engine.run.Skipping;
import idem.engine.skipping.Decision;
import idem.engine.skipping.SkipPlanner;
import idem.verifier.outcome.Outcome;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Does for one simulated run what a leader does to have it skip objects, and keeps what the next needs. */
final class Records {
    private final long pooledBytes;
    private final int recheckGap;

    /** That of the latest run that finished with its whole plan. */
    private SkipPlanner.@Nullable Base base;

    private @Nullable Decision decision;
    private SkipReport report = SkipReport.NONE;

    Records(long pooledBytes, int recheckGap, SkipPlanner.@Nullable Base base) {
        this.pooledBytes = pooledBytes;
        this.recheckGap = recheckGap;
        this.base = base;
    }

    Records next(boolean isSameBuild, int nextRecheckGap) {
        return new Records(pooledBytes, nextRecheckGap, isSameBuild ? base : null);
    }

    /** Returns what the run has said of itself, once it has stopped. */
    SkipReport report() {
        return report;
    }

    /** Returns the layout of the plan that the run is to start with, or start again with. */
    Layout layoutOf(Subject subject, int shards) {
        Layout whole = subject.recorded(shards, pooledBytes);
        Submission submission = whole.submission();
        if (decision == null && base != null) {
            decision =
                    SkipPlanner.decide(submission.plan(), requireNonNull(submission.fingerprints()), base, recheckGap);
        }
        if (decision != null && decision.probing() != null) {
            return whole.running(decision.probing().plan());
        }
        return decision == null || decision.smaller() == null
                ? whole
                : whole.running(decision.smaller().plan());
    }

    RunState submit(Layout layout, Storage storage) {
        byte[] fingerprints = requireNonNull(layout.submission().fingerprints());
        RunState whole = layout.submitTo(storage).with(Skipping.of(preload(fingerprints, storage)));
        return decision == null
                ? whole
                : decision.appliedTo(whole, content -> CompletableFuture.completedFuture(preload(content, storage)))
                        .join();
    }

    /** Hears that a command has given the run another plan. */
    void replanned(RunCommand command, RunState state) {
        Decision ended = requireNonNull(decision);
        decision = command instanceof RunCommand.Probed(boolean isSame)
                ? isSame
                        ? requireNonNull(ended.probing()).ifSame()
                        : new Decision(ended.report(), ended.smaller(), null)
                : Decision.whole(state.skipping().report());
    }

    void stopped(RunState last, @Nullable Outcome outcome, Storage storage) {
        Skipping left = last.skipping();
        report = left.report();
        byte[] fingerprints = left.fingerprints() == null ? null : storage.read(left.fingerprints());
        byte[] profiles = left.profiles() == null ? null : storage.read(left.profiles());
        if (fingerprints != null && profiles != null && outcome != null) {
            base = new SkipPlanner.Base(1, fingerprints, profiles, outcome);
        }
    }

    private static BlobRef preload(byte[] content, Storage storage) {
        return storage.preload(Storage.sha256(content), content);
    }
}
