package idem.examples.catloss;

import static idem.examples.common.Scramble.mix;

import idem.api.Future;

/** Estimates its damage by sampling, and claims what its cover allows. */
final class SampledPolicy implements Policy {
    private final int id;
    private final long seed;
    private final int samples;
    private final Cover cover;
    private final Book book;
    private int currentYear = -1;
    private double remaining;
    private long trail;

    SampledPolicy(int id, Settings settings, Cover cover, Book book) {
        this.id = id;
        this.seed = settings.seed();
        this.samples = settings.samples();
        this.cover = cover;
        this.book = book;
    }

    @Override
    public void assess(int event, int year, double intensity, Future<Double> index) {
        if (year != currentYear) {
            currentYear = year;
            remaining = cover.annualLimit();
        }
        long stream = mix(mix(seed + event) + id);
        // The sampling comes first, since it needs no index.
        double damage = meanDamage(intensity * cover.fragility(), stream, samples);
        double groundUp = (cover.value() * index.get()) * damage;
        double loss = Math.min(Math.min(Math.max(groundUp - cover.deductible(), 0), cover.limit()), remaining);
        remaining -= loss;
        trail = mix(trail + stream + Double.doubleToLongBits(loss));
        if (loss > 0) {
            book.claim(event, year, loss, trail);
        }
    }

    @Override
    public void endPeriod(int nextEvent) {
        book.mark(nextEvent);
    }

    private static double meanDamage(double stress, long stream, int samples) {
        double sum = 0;
        for (int s = 0; s < samples; s++) {
            double u = (double) (mix(stream + s) >>> 11) * 0x1p-53;
            double t = stress * (0.5 + u);
            sum += (t * t) / (1 + t * t);
        }
        return sum / samples;
    }
}
