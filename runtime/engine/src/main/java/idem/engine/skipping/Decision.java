package idem.engine.skipping;

import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.engine.run.SkipReport;
import idem.engine.run.Skipping;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link SkipPlanner} has found for a run.
 *
 * @param smaller null if the report says why there is none
 * @param probing what the run tries first, if anything; the other two then hold if that finds a difference
 */
public record Decision(
        SkipReport report,
        @Nullable Smaller smaller,
        @Nullable Probing probing) {
    /** The plan and the {@link idem.engine.run.SkippedPart} of the outcome, both encoded. */
    public record Smaller(byte[] plan, byte[] skippedPart) {}

    /** The plan of a {@link Probe}, and what follows if that finds no difference. */
    public record Probing(byte[] plan, Decision ifSame) {}

    public static Decision whole(SkipReport why) {
        return new Decision(why, null, null);
    }

    /** Yields the state that a run is to begin with, once what that needs has been stored. */
    public CompletableFuture<RunState> appliedTo(RunState whole, Function<byte[], CompletableFuture<BlobRef>> store) {
        Skipping plain = whole.skipping().whole(report);
        if (probing == null) {
            return stored(store)
                    .thenApply(found -> found.map(next -> whole.with(next.plan(), plain.running(next, whole.plan())))
                            .orElse(whole.with(plain)));
        }
        return probing.ifSame
                .stored(store)
                .thenCombine(
                        stored(store),
                        (same, otherwise) -> plain.probing(same.orElseThrow(), otherwise.orElse(null), whole.plan()))
                .thenCombine(store.apply(probing.plan), (skipping, plan) -> whole.with(plan, skipping));
    }

    Decision after(byte[] probe, Decision ifSame) {
        return new Decision(report, smaller, new Probing(probe, ifSame));
    }

    private CompletableFuture<Optional<Skipping.Smaller>> stored(Function<byte[], CompletableFuture<BlobRef>> store) {
        return smaller == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : store.apply(smaller.plan)
                        .thenCombine(
                                store.apply(smaller.skippedPart),
                                (plan, part) -> Optional.of(new Skipping.Smaller(plan, part, report)));
    }
}
