package idem.engine.coordinator;

import idem.engine.replay.Verdict;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What spot checks have spent on each class of one node. A millisecond in a kernel takes about ten to replay, and a millisecond
 * of requests about one. So without these accounts, a class with kernels would leave little of the budget for the others.
 */
final class ClassAccounts {
    /** A class is ahead if it has had this much of what the dearest has. */
    private static final double AHEAD = 0.75;

    /** The classes that are behind may never run again, so those that are ahead still get one sample in so many. */
    private static final int SAMPLES_PER_TURN = 4;

    private final Map<String, Long> spentNs = new TreeMap<>();
    private int samples;

    void charge(List<Verdict.ClassCost> costs) {
        costs.forEach(cost -> spentNs.merge(cost.type(), cost.ns(), Long::sum));
    }

    /** Names the classes that the next sample should leave out, when the budget is short. */
    List<String> nextToPassOver() {
        long mostNs = spentNs.values().stream().reduce(0L, Math::max);
        List<String> ahead = spentNs.entrySet().stream()
                .filter(account -> account.getValue() >= AHEAD * mostNs)
                .map(Map.Entry::getKey)
                .toList();
        return ++samples % SAMPLES_PER_TURN == 0 || ahead.size() == spentNs.size() ? List.of() : ahead;
    }
}
