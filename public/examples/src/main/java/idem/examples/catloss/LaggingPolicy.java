package idem.examples.catloss;

import idem.api.Future;
import idem.api.Idem;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Leaves each period's sampling to a task, and claims many periods later. Its machine works on those tasks whenever it
 * has nothing more pressing to do.
 */
final class LaggingPolicy implements Policy {
    private final Sampler sampler;
    private final Claimant claimant;
    private final Lookahead lookahead;
    private final boolean inLanes;
    private final Queue<Unclaimed> unclaimed = new ArrayDeque<>();
    private Impacts.Builder intensities = new Impacts.Builder();
    private Future<Double> periodIndex = Future.of(1.0);
    private int periodsEnded;

    private record Unclaimed(Future<Impacts> damages, Future<Double> index, int nextEvent) {}

    private record Sampling(Sampler sampler, Impacts intensities) {
        Impacts damages() {
            double[] shares = new double[intensities.amounts().length];
            var impact = new Impacts.Cursor(intensities);
            for (int i = 0; impact.next(); i++) {
                shares[i] = sampler.damage(impact.event(), impact.amount());
            }
            return new Impacts(intensities.steps(), shares);
        }

        Impacts damagesInLanes() {
            return new Impacts(intensities.steps(), sampler.damagesInLanes(intensities));
        }
    }

    LaggingPolicy(Sampler sampler, Claimant claimant, Lookahead lookahead, boolean inLanes) {
        this.sampler = sampler;
        this.claimant = claimant;
        this.lookahead = lookahead;
        this.inLanes = inLanes;
    }

    @Override
    public void assess(int event, int year, double intensity, Future<Double> index) {
        periodIndex = index;
        intensities.add(event, year, intensity);
    }

    @Override
    public void endPeriod(int nextEvent) {
        var sampling = new Sampling(sampler, intensities.build());
        Future<Impacts> damages =
                inLanes ? Idem.task(Sampling::damagesInLanes, sampling) : Idem.task(Sampling::damages, sampling);
        intensities = new Impacts.Builder();
        unclaimed.add(new Unclaimed(damages, periodIndex, nextEvent));
        periodsEnded++;
        while (periodsEnded - unclaimed.size() < lookahead.claimedAfter(periodsEnded)) {
            claim(unclaimed.remove());
        }
    }

    private void claim(Unclaimed period) {
        // Waiting for a task makes it urgent, which it isn't until the index has come.
        double index = period.index().get();
        for (var damage = new Impacts.Cursor(period.damages().get()); damage.next(); ) {
            claimant.claim(damage.event(), damage.year(), index, damage.amount());
        }
        claimant.endPeriod(period.nextEvent());
    }
}
