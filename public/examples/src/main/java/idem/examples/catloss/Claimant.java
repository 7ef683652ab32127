package idem.examples.catloss;

import static idem.examples.common.Scramble.mix;

/** The part of a policy that needs the index: it applies the cover to each damage in turn, and claims the rest. */
final class Claimant {
    private final Sampler sampler;
    private final Cover cover;
    private final Book book;
    private int currentYear = -1;
    private double remaining;
    private long trail;

    Claimant(Sampler sampler, Cover cover, Book book) {
        this.sampler = sampler;
        this.cover = cover;
        this.book = book;
    }

    /** Takes the damage as a share of the policy's value. */
    void claim(int event, int year, double index, double share) {
        if (year != currentYear) {
            currentYear = year;
            remaining = cover.annualLimit();
        }
        double groundUp = (cover.value() * index) * share;
        double loss = Math.min(Math.min(Math.max(groundUp - cover.deductible(), 0), cover.limit()), remaining);
        remaining -= loss;
        trail = mix(trail + sampler.streamOf(event) + Double.doubleToLongBits(loss));
        if (loss > 0) {
            book.claim(event, year, loss, trail);
        }
    }

    void endPeriod(int nextEvent) {
        book.mark(nextEvent);
    }
}
