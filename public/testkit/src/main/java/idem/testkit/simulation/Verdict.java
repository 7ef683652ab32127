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
}
