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
 * @param wholePlan what it starts again with, while it runs a smaller plan
 * @param skippedPart an encoded {@link SkippedPart}, for as long
 */
public record Skipping(
        @Tag(1) @Nullable BlobRef fingerprints,
        @Tag(2) @Nullable BlobRef profiles,
        @Tag(3) @Nullable BlobRef wholePlan,
        @Tag(4) @Nullable BlobRef skippedPart,
        @Tag(5) SkipReport report) {
    public static final Skipping NONE = of(null);

    public Skipping {
        report = Objects.requireNonNullElse(report, SkipReport.NONE);
    }

    /** Returns that of a run that has just been wired. */
    public static Skipping of(@Nullable BlobRef fingerprints) {
        return new Skipping(fingerprints, null, null, null, SkipReport.NONE);
    }

    public boolean isSmaller() {
        return wholePlan != null;
    }

    /** Returns that of a run that skips nothing, or nothing any more, for a reason. */
    public Skipping givenUp(String why) {
        return new Skipping(fingerprints, null, null, null, report.givenUp(why));
    }

    /** Returns that of a run that another build has wired. */
    Skipping rewired() {
        return new Skipping(
                null, null, null, null, isSmaller() ? report.givenUp("it started again on another build") : report);
    }

    Skipping withProfiles(@Nullable BlobRef stored) {
        return new Skipping(fingerprints, stored, wholePlan, skippedPart, report);
    }

    Skipping stopped() {
        return new Skipping(profiles == null ? null : fingerprints, profiles, null, null, report);
    }

    Stream<BlobRef> blobs() {
        return Stream.of(fingerprints, profiles, wholePlan, skippedPart).filter(Objects::nonNull);
    }

    Skipping withBlobs(UnaryOperator<BlobRef> change) {
        return new Skipping(
                changed(fingerprints, change),
                changed(profiles, change),
                changed(wholePlan, change),
                changed(skippedPart, change),
                report);
    }

    private static @Nullable BlobRef changed(@Nullable BlobRef blob, UnaryOperator<BlobRef> change) {
        return blob == null ? null : change.apply(blob);
    }
}
