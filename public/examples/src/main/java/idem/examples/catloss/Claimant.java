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
        double loss = settle(sampler.streamOf(event), year, index, share);
        send(event, year, loss, trail);
    }

    /** Returns the loss that the cover leaves of a damage, and adds it to the {@link #trail}. */
    double settle(long stream, int year, double index, double share) {
        if (year != currentYear) {
            currentYear = year;
            remaining = cover.annualLimit();
        }
        double groundUp = (cover.value() * index) * share;
        double loss = Math.min(Math.min(Math.max(groundUp - cover.deductible(), 0), cover.limit()), remaining);
        remaining -= loss;
        trail = mix(trail + stream + Double.doubleToLongBits(loss));
        return loss;
    }

    long trail() {
        return trail;
    }

    void send(int event, int year, double loss, long trailAfter) {
        if (loss > 0) {
            book.claim(event, year, loss, trailAfter);
        }
    }

    void endPeriod(int nextEvent) {
        book.mark(nextEvent);
    }
}
