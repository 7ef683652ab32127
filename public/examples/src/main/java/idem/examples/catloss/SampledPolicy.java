package idem.examples.catloss;

import idem.api.Future;

/**
 * Samples each damage as it is assessed, and claims at the end of the period. It waits for the index only then, and so
 * can be two periods ahead of the slowest policy instead of one.
 */
final class SampledPolicy implements Policy {
    private final Sampler sampler;
    private final Claimant claimant;
    private final Damages unclaimed = new Damages();
    private Future<Double> periodIndex = Future.of(1.0);

    SampledPolicy(Sampler sampler, Claimant claimant) {
        this.sampler = sampler;
        this.claimant = claimant;
    }

    @Override
    public void assess(int event, int year, double intensity, Future<Double> index) {
        periodIndex = index;
        unclaimed.add(event, year, sampler.damage(event, intensity));
    }

    @Override
    public void endPeriod(int nextEvent) {
        double index = periodIndex.get();
        for (int i = 0; i < unclaimed.count(); i++) {
            claimant.claim(unclaimed.event(i), unclaimed.year(i), index, unclaimed.share(i));
        }
        unclaimed.clear();
        claimant.endPeriod(nextEvent);
    }
}
