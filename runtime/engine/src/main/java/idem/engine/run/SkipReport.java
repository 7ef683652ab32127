package idem.engine.run;

import idem.verifier.stored.Tag;
import java.util.List;

/**
 * Which objects a run has skipped, and why no more.
 *
 * @param comparedWith the number of the run whose wiring it was compared with, or 0. That is the latest among its bases that ran whole.
 * @param whyNot why it skips none, or empty
 * @param changed how many objects differ from that run's; {@code changes} has the first few
 */
public record SkipReport(
        @Tag(1) long comparedWith,
        @Tag(2) int objects,
        @Tag(3) int skipped,
        @Tag(4) String whyNot,
        @Tag(5) int changed,
        @Tag(6) List<Change> changes) {
    /** Of a run that has no base. */
    public static final SkipReport NONE = declined("");

    public record Change(@Tag(1) String object, @Tag(2) String cause) {}

    public static SkipReport declined(String why) {
        return new SkipReport(0, 0, 0, why, 0, List.of());
    }

    SkipReport givenUp(String why) {
        return new SkipReport(comparedWith, objects, 0, why, changed, changes);
    }
}
