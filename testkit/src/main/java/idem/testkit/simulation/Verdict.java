package idem.testkit.simulation;

import java.util.List;

/**
 * How one schedule went.
 *
 * @param trace a hash of all that happened, which is the same whenever the seed is
 */
public record Verdict(long seed, List<Violation> violations, Coverage coverage, long trace) {
    public boolean passed() {
        return violations.isEmpty();
    }

    boolean isOnlyStuck() {
        return violations.size() == 1 && violations.getFirst().promise() == Violation.Promise.PROGRESS;
    }

    Verdict remarking(String remark) {
        List<Violation> remarked = violations.stream()
                .map(violation -> new Violation(violation.promise(), violation.detail() + remark))
                .toList();
        return new Verdict(seed, remarked, coverage, trace);
    }
}
