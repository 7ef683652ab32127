package idem.workloads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Draws numbers below a bound so that the nth most likely has weight n to the power of minus {@code skew}. */
final class Lottery {
    private final Random random;
    private final double[] runningWeights;

    Lottery(Random random, int bound, double skew) {
        this.random = random;
        // Shuffled as it is built, so that the likely numbers are not neighbours.
        List<Double> weights = new ArrayList<>();
        for (int n = 1; n <= bound; n++) {
            weights.add(StrictMath.pow(n, -skew));
            Collections.swap(weights, n - 1, random.nextInt(n));
        }
        runningWeights = new double[bound];
        double total = 0;
        for (int i = 0; i < bound; i++) {
            total += weights.get(i);
            runningWeights[i] = total;
        }
    }

    int draw() {
        double ticket = random.nextDouble() * runningWeights[runningWeights.length - 1];
        int at = Arrays.binarySearch(runningWeights, ticket);
        return at < 0 ? ~at : at;
    }
}
