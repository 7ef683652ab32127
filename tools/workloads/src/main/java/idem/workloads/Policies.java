package idem.workloads;

import java.util.Arrays;

/** All policies, by column, and their losses from the latest event. */
final class Policies {
    final double[] books;
    final double[] losses;
    final long[] trails;

    private final long seed;
    private final int samples;
    private final double[] positions;
    private final double[] values;
    private final double[] fragilities;
    private final double[] deductibles;
    private final double[] limits;
    private final double[] annualLimits;
    private final double[] remaining;
    private final int[] yearsOfRemaining;
    private final long[] assessments;

    Policies(Table table, long seed, int samples) {
        this.seed = seed;
        this.samples = samples;
        books = table.column("book");
        positions = table.column("position");
        values = table.column("value");
        fragilities = table.column("fragility");
        deductibles = table.column("deductible");
        limits = table.column("limit");
        annualLimits = table.column("annual_limit");
        remaining = annualLimits.clone();
        yearsOfRemaining = new int[table.rows()];
        losses = new double[table.rows()];
        trails = new long[table.rows()];
        assessments = new long[table.rows()];
    }

    /** Counts the policies that lie before {@code position}. */
    int before(double position) {
        int count = 0;
        for (int stride = Integer.highestOneBit(positions.length); stride > 0; stride /= 2) {
            if (count + stride <= positions.length && positions[count + stride - 1] < position) {
                count += stride;
            }
        }
        return count;
    }

    /** Touches only this policy's entries, so different policies can meet an event at the same time. */
    void meet(int id, PlainLoop.Event event, double index) {
        double distance = Math.abs(positions[id] - event.position());
        if (distance >= event.radius()) {
            losses[id] = 0;
            return;
        }
        assessments[id]++;
        if (yearsOfRemaining[id] < event.year()) {
            yearsOfRemaining[id] = event.year();
            remaining[id] = annualLimits[id];
        }
        long stream = PlainLoop.mix(PlainLoop.mix(seed + event.id()) + id);
        double exposure = event.severity() * (1 - distance / event.radius()) * fragilities[id];
        double damage = 0;
        for (int sample = 0; sample < samples; sample++) {
            double t = exposure * (0.5 + (double) (PlainLoop.mix(stream + sample) >>> 11) * 0x1p-53);
            damage += t * t / (1 + t * t);
        }
        double groundUp = values[id] * index * (damage / samples);
        losses[id] = Math.clamp(groundUp - deductibles[id], 0, Math.min(limits[id], remaining[id]));
        remaining[id] -= losses[id];
        trails[id] = PlainLoop.mix(trails[id] + stream + Double.doubleToLongBits(losses[id]));
    }

    long assessments() {
        return Arrays.stream(assessments).sum();
    }
}
