package idem.oasis.financial;

import java.util.Arrays;
import java.util.List;

/** For programmes with minimum or maximum deductibles, or terms across layers. It keeps each input's whole balance. */
final class BalanceCalculator implements NodeCalculator {
    /** A balance's parts beside its loss. */
    private static final int PARTS = 3;

    private final Sheet sheet;
    private final List<Terms> allTerms;

    /** By layer and column: the node's balance before and after its terms. */
    private final Balance[][] before;

    private final Balance[][] after;
    private final Balance part = new Balance();
    private final Balance sum = new Balance();
    private final Balance merged = new Balance();
    private final Balance mergedAfter = new Balance();
    private double[] parts = new double[0];

    BalanceCalculator(Sheet sheet, List<Terms> allTerms, int maxLayers) {
        this.sheet = sheet;
        this.allTerms = allTerms;
        before = balances(maxLayers, sheet.losses.width);
        after = balances(maxLayers, sheet.losses.width);
    }

    @Override
    public void reset() {
        int length = Math.multiplyExact(PARTS, sheet.losses.rows() * sheet.losses.width);
        if (parts.length < length) {
            parts = new double[length];
        }
        Arrays.fill(parts, 0, length, 0);
    }

    @Override
    public void apply(Level level, int node, int[] members, int start, int end, int columns) {
        int layers = level.layers()[node];
        for (int layer = 0; layer < layers; layer++) {
            for (int column = 0; column < columns; column++) {
                before[layer][column].set(0, 0, 0, 0);
            }
            for (int member = start; member < end; member++) {
                int from = sheet.source(members[member], layer);
                for (int column = 0; column < columns; column++) {
                    before[layer][column].add(read(from + column));
                }
            }
        }
        applyTerms(level, node, layers, columns);
        for (int member = start; member < end; member++) {
            // Downwards, since the first layer is the source of those that are not yet split off.
            for (int layer = layers - 1; layer >= 0; layer--) {
                int from = sheet.source(members[member], layer);
                int to = sheet.at(members[member], layer);
                for (int column = 0; column < columns; column++) {
                    Balance whole = before[layer][column];
                    allocate(read(from + column), whole, whole, after[layer][column]);
                    write(to + column);
                }
            }
            sheet.split[members[member]] = layers;
        }
    }

    private void applyTerms(Level level, int node, int layers, int columns) {
        int first = level.firstTerms()[node];
        double value = level.values()[node];
        Terms terms = allTerms.get(level.terms()[first]);
        for (int column = 0; column < columns; column++) {
            for (int layer = 0; layer < layers; layer++) {
                after[layer][column].set(before[layer][column]);
                if (!terms.acrossLayers()) {
                    allTerms.get(level.terms()[first + layer]).apply(after[layer][column], value);
                }
            }
            if (terms.acrossLayers()) {
                applyAcross(terms, value, layers, column);
            }
        }
    }

    /** The layers' losses add up. But each layer holds all that was deducted below it, so of that the largest counts. */
    private void applyAcross(Terms terms, double value, int layers, int column) {
        sum.set(0, 0, 0, 0);
        merged.set(0, 0, 0, 0);
        for (int layer = 0; layer < layers; layer++) {
            Balance each = before[layer][column];
            sum.add(each);
            merged.set(
                    sum.loss,
                    Math.max(merged.deducted, each.deducted),
                    Math.max(merged.overLimit, each.overLimit),
                    Math.max(merged.underLimit, each.underLimit));
        }
        mergedAfter.set(merged);
        terms.apply(mergedAfter, value);
        for (int layer = 0; layer < layers; layer++) {
            allocate(after[layer][column], sum, merged, mergedAfter);
        }
    }

    /**
     * Gives one of the balances that add up to {@code sum} its share of the change from {@code old} to {@code now}. A
     * deductible that is returned goes by the room under their limits or, if it uses all that up, by what was deducted.
     * All else goes in proportion to the losses or, where none is left, to what limits have cut off.
     */
    private static void allocate(Balance one, Balance sum, Balance old, Balance now) {
        double returned = Math.max(0, old.deducted - now.deducted);
        if (returned > 0) {
            double own =
                    returned * (now.underLimit > 0 ? one.underLimit / sum.underLimit : one.deducted / sum.deducted);
            one.loss += own;
            one.deducted -= own;
        }
        double weight = sum.loss + returned > 0
                ? one.loss / (sum.loss + returned)
                : sum.overLimit > 0 ? one.overLimit / sum.overLimit : 0;
        one.set(
                now.loss * weight,
                one.deducted + Math.max(0, now.deducted - old.deducted) * weight,
                follow(one.overLimit, old.overLimit, now.overLimit, weight),
                follow(one.underLimit, old.underLimit, now.underLimit, weight));
    }

    /** A rise is shared by weight, and a fall in proportion to what each had. */
    private static double follow(double own, double old, double now, double weight) {
        return now >= old ? own + (now - old) * weight : own * now / old;
    }

    private Balance read(int at) {
        part.set(sheet.losses.values()[at], parts[PARTS * at], parts[PARTS * at + 1], parts[PARTS * at + 2]);
        return part;
    }

    private void write(int at) {
        sheet.losses.values()[at] = part.loss;
        parts[PARTS * at] = part.deducted;
        parts[PARTS * at + 1] = part.overLimit;
        parts[PARTS * at + 2] = part.underLimit;
    }

    private static Balance[][] balances(int layers, int columns) {
        Balance[][] balances = new Balance[layers][columns];
        for (Balance[] layer : balances) {
            Arrays.setAll(layer, _ -> new Balance());
        }
        return balances;
    }
}
