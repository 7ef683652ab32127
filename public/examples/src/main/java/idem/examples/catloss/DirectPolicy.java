package idem.examples.catloss;

import idem.api.Future;

record DirectPolicy(Sampler sampler, Claimant claimant) implements Policy {
    @Override
    public void assess(int event, int year, double intensity, Future<Double> index) {
        claimant.claim(event, year, index.get(), sampler.damage(event, intensity));
    }

    @Override
    public void endPeriod(int nextEvent) {
        claimant.endPeriod(nextEvent);
    }
}
