package idem.examples.catloss;

import idem.api.Future;
import org.jspecify.annotations.Nullable;

/**
 * Samples a period's assessments together as the period ends, in a loop that can run in vectors, and then claims. It keeps
 * no array from one period to the next, so checkpoints find it small.
 */
final class BatchingPolicy implements Policy {
    private final Sampler sampler;
    private final Claimant claimant;
    private @Nullable Assessments period;
    private int lastCount;

    BatchingPolicy(Sampler sampler, Claimant claimant) {
        this.sampler = sampler;
        this.claimant = claimant;
    }

    @Override
    public void assess(int event, int year, double intensity, Future<Double> index) {
        if (period == null) {
            period = new Assessments(index, lastCount);
        }
        period.add(event, year, intensity);
    }

    @Override
    public void endPeriod(int nextEvent) {
        if (period != null) {
            period.sample(sampler);
            period.claim(claimant);
            lastCount = period.count();
            period = null;
        }
        claimant.endPeriod(nextEvent);
    }
}
