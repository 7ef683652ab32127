package idem.oasis.sampling;

import idem.oasis.model.Streams;
import idem.oasis.tables.Slots;

/** The random numbers of one event's streams, each tied to those of its peril by a one-factor Gaussian copula. */
final class Copula {
    /** Oasis makes a seed from a group's id and an event's, with these multipliers. */
    record Seeding(long groupFactor, long eventFactor, long modulus) {
        static final Seeding DAMAGE = new Seeding(1543270363, 1943272559, 1L << 31);
        static final Seeding HAZARD = new Seeding(1143271949, 1243274353, 1957483729);
        static final Seeding PERIL = new Seeding(1836311903, 1943272559, 1L << 31);

        int seed(long groupId, long eventId) {
            return (int)
                    ((Math.floorMod(groupId, modulus) * groupFactor + Math.floorMod(eventId, modulus) * eventFactor)
                            % modulus);
        }
    }

    private final Streams streams;
    private final Seeding seeding;
    private final boolean correlated;
    private final int width;
    private final Slots used;
    private final Slots usedPerils;
    private final Uniforms own;
    private final Uniforms shared;
    private double[] numbers = new double[0];
    private double[] perilNormals = new double[0];

    Copula(Streams streams, Seeding seeding, boolean correlated, Sampling sampling, int width) {
        this.streams = streams;
        this.seeding = seeding;
        this.correlated = correlated;
        this.width = width;
        used = new Slots(streams.groupIds().length);
        usedPerils = new Slots(streams.perilIds().length);
        own = Uniforms.of(sampling);
        shared = Uniforms.of(sampling);
    }

    /** Begins an event, whose items then each {@link #enlist} before it is seeded. */
    void clear() {
        used.clear();
        usedPerils.clear();
    }

    /** {@return where in {@link #numbers} the item will find its own} */
    int enlist(int item) {
        int stream = streams.ofItem()[item];
        usedPerils.add(streams.perils()[stream]);
        return used.add(stream) * width;
    }

    void seed(long eventId) {
        own.seed(seeds(used, streams.groupIds(), seeding, eventId));
        shared.seed(seeds(usedPerils, streams.perilIds(), Seeding.PERIL, eventId));
        if (numbers.length < used.size() * width) {
            numbers = new double[used.size() * width];
        }
        perilNormals = new double[usedPerils.size() * width];
    }

    /** Draws {@code count} samples, from {@code first} on, for each stream in use. */
    void draw(int first, int count) {
        for (int peril = 0; peril < usedPerils.size(); peril++) {
            shared.read(peril, first, count, perilNormals, peril * width);
            for (int at = peril * width; at < peril * width + count; at++) {
                perilNormals[at] = Normal.quantile(perilNormals[at]);
            }
        }
        for (int slot = 0; slot < used.size(); slot++) {
            own.read(slot, first, count, numbers, slot * width);
            int stream = used.thing(slot);
            double correlation = streams.correlations()[stream];
            if (correlated && correlation > 0) {
                correlate(slot * width, usedPerils.add(streams.perils()[stream]) * width, count, correlation);
            }
        }
    }

    double[] numbers() {
        return numbers;
    }

    private void correlate(int at, int perilAt, int count, double correlation) {
        double ofPeril = (float) Math.sqrt(correlation);
        double ofOwn = Math.sqrt(1 - correlation);
        for (int i = 0; i < count; i++) {
            numbers[at + i] = perilNormals[perilAt + i] * ofPeril + Normal.quantile(numbers[at + i]) * ofOwn;
        }
        for (int i = 0; i < count; i++) {
            numbers[at + i] = Normal.probability(numbers[at + i]);
        }
    }

    private static int[] seeds(Slots slots, long[] ids, Seeding seeding, long eventId) {
        int[] seeds = new int[slots.size()];
        for (int slot = 0; slot < seeds.length; slot++) {
            seeds[slot] = seeding.seed(ids[slots.thing(slot)], eventId);
        }
        return seeds;
    }
}
