package idem.reference;

import idem.verifier.program.ObjectIds;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One object's share of a perturbed schedule. Without a seed it does nothing. */
final class Jitter {
    private static final int LANE_LIMIT_WORDS = 4096;
    private static final int STEPS_PER_YIELD = 16;
    private static final int STEPS_PER_NAP = 2048;
    private static final int MAX_NAP_NS = 1_000_000;

    private final @Nullable SplittableRandom random;

    Jitter(OptionalLong seed, long objectId) {
        random = seed.isPresent() ? new SplittableRandom(ObjectIds.mix(seed.getAsLong()) + objectId) : null;
    }

    boolean isOn() {
        return random != null;
    }

    int laneLimitWords() {
        return random == null ? LANE_LIMIT_WORDS : LANE_LIMIT_WORDS >> random.nextInt(10);
    }

    void step(VirtualThreads threads) {
        if (random == null) {
            return;
        }
        if (random.nextInt(STEPS_PER_NAP) == 0) {
            nap(threads, random.nextInt(MAX_NAP_NS));
        } else if (random.nextInt(STEPS_PER_YIELD) == 0) {
            nap(threads, 1);
        }
    }

    private static void nap(VirtualThreads threads, long lengthNs) {
        threads.block(() -> LockSupport.parkNanos(lengthNs));
    }
}
