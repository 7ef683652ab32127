package idem.engine.run;

import idem.engine.ports.BlobRef;
import idem.verifier.stored.Tag;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A run's part in {@linkplain idem.engine.skipping skipping unchanged objects}, as a base or as a run that has one.
 *
 * @param fingerprints of its wiring, if it remembers; they stay once it has stopped only if it has profiles
 * @param profiles of its objects, once it has finished with its whole plan
 * @param wholePlan what it starts again with, while it runs a smaller plan or a probe
 * @param skippedPart an encoded {@link SkippedPart}, while it runs a smaller plan
 * @param ifSame what follows the probe that it is running, if that finds no difference
 * @param ifNot what follows otherwise, unless that is the whole plan
 */
public record Skipping(
        @Tag(1) @Nullable BlobRef fingerprints,
        @Tag(2) @Nullable BlobRef profiles,
        @Tag(3) @Nullable BlobRef wholePlan,
        @Tag(4) @Nullable BlobRef skippedPart,
        @Tag(5) SkipReport report,
        @Tag(6) @Nullable Smaller ifSame,
        @Tag(7) @Nullable Smaller ifNot) {
    public static final Skipping NONE = of(null);

    /** A smaller plan that has been stored. */
    public record Smaller(
            @Tag(1) BlobRef plan,
            @Tag(2) BlobRef skippedPart,
            @Tag(3) SkipReport report) {
        Smaller withBlobs(UnaryOperator<BlobRef> change) {
            return new Smaller(change.apply(plan), change.apply(skippedPart), report);
        }
    }

    public Skipping {
        report = Objects.requireNonNullElse(report, SkipReport.NONE);
    }

    /** Returns that of a run that has just been wired. */
    public static Skipping of(@Nullable BlobRef fingerprints) {
        return whole(fingerprints, null, SkipReport.NONE);
    }

    /** Says whether it runs a smaller plan or a probe. */
    public boolean isSmaller() {
        return wholePlan != null;
    }

    public boolean isProbing() {
        return ifSame != null;
    }

    /** Returns what to propose for a command. A smaller plan has other loads and other ways to fail, so only the whole one can show that the run fails. */
    public RunCommand inPlaceOf(RunCommand command) {
        if (isSmaller() && command instanceof RunCommand.Fail(String why) && !RunState.disputesResults(why)) {
            return isProbing() ? new RunCommand.Probed(false) : new RunCommand.RunWhole(why);
        }
        return command;
    }

    /** Returns that of a run that skips nothing, or nothing any more. */
    public Skipping whole(SkipReport why) {
        return whole(fingerprints, null, why);
    }

    public Skipping running(Smaller next, BlobRef whole) {
        return new Skipping(fingerprints, null, whole, next.skippedPart, next.report, null, null);
    }

    /** It keeps its report until the probe has ended. */
    public Skipping probing(Smaller same, @Nullable Smaller otherwise, BlobRef whole) {
        return new Skipping(fingerprints, null, whole, null, report, same, otherwise);
    }

    /** Returns that of a run that another build has wired. */
    Skipping rewired() {
        return whole(null, null, isSmaller() ? report.givenUp("it started again on another build") : report);
    }

    /** Takes the profiles of a run that has finished, or null. */
    Skipping stopped(@Nullable BlobRef stored) {
        return whole(stored == null ? null : fingerprints, stored, report);
    }

    Stream<BlobRef> blobs() {
        return Stream.concat(
                Stream.of(fingerprints, profiles, wholePlan, skippedPart).filter(Objects::nonNull),
                Stream.of(ifSame, ifNot)
                        .filter(Objects::nonNull)
                        .flatMap(next -> Stream.of(next.plan, next.skippedPart)));
    }

    Skipping withBlobs(UnaryOperator<BlobRef> change) {
        return new Skipping(
                changed(fingerprints, change),
                changed(profiles, change),
                changed(wholePlan, change),
                changed(skippedPart, change),
                report,
                ifSame == null ? null : ifSame.withBlobs(change),
                ifNot == null ? null : ifNot.withBlobs(change));
    }

    private static Skipping whole(@Nullable BlobRef fingerprints, @Nullable BlobRef profiles, SkipReport report) {
        return new Skipping(fingerprints, profiles, null, null, report, null, null);
    }

    private static @Nullable BlobRef changed(@Nullable BlobRef blob, UnaryOperator<BlobRef> change) {
        return blob == null ? null : change.apply(blob);
    }
}
