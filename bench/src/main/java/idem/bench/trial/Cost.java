package idem.bench.trial;

import java.util.Arrays;

/**
 * What a run took of the machine.
 *
 * @param nodeCoreSeconds by node, over all its lives
 * @param nodePeakMiB by node, the most memory that was ever resident; 0 where the system does not say
 */
public record Cost(double[] nodeCoreSeconds, long[] nodePeakMiB, double clientCoreSeconds, long clientPeakMiB) {
    public double coreSeconds() {
        return Arrays.stream(nodeCoreSeconds).sum() + clientCoreSeconds;
    }

    /** Returns the peak of the largest node. */
    public long peakMiB() {
        return Arrays.stream(nodePeakMiB).max().orElse(0);
    }
}
