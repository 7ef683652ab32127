package idem.examples.catloss;

import static idem.examples.common.Scramble.mix;

import idem.api.Future;

/**
 * Estimates its damage by sampling, and claims what its cover allows.
 *
 * <p>The sampling is nearly all of the work, and needs no index. So a policy samples a whole period before it waits for
 * the index and claims, and can be two periods ahead of the slowest policy instead of one.
 */
final class SampledPolicy implements Policy {
    private final int id;
    private final long seed;
    private final int samples;
    private final Cover cover;
    private final Book book;
    private final Damages unclaimed = new Damages();
    private Future<Double> periodIndex = Future.of(1.0);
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
        periodIndex = index;
        unclaimed.add(event, year, meanDamage(intensity * cover.fragility(), streamOf(event), samples));
    }

    @Override
    public void endPeriod(int nextEvent) {
        double value = cover.value() * periodIndex.get();
        for (int i = 0; i < unclaimed.count(); i++) {
            claim(unclaimed.event(i), unclaimed.year(i), value * unclaimed.share(i));
        }
        unclaimed.clear();
        book.mark(nextEvent);
    }

    private void claim(int event, int year, double groundUp) {
        if (year != currentYear) {
            currentYear = year;
            remaining = cover.annualLimit();
        }
        double loss = Math.min(Math.min(Math.max(groundUp - cover.deductible(), 0), cover.limit()), remaining);
        remaining -= loss;
        trail = mix(trail + streamOf(event) + Double.doubleToLongBits(loss));
        if (loss > 0) {
            book.claim(event, year, loss, trail);
        }
    }

    private long streamOf(int event) {
        return mix(mix(seed + event) + id);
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
