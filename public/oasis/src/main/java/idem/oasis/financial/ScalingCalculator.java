package idem.oasis.financial;

import java.util.Arrays;
import java.util.List;

/** For programmes in which no terms look back at those below. Each input's loss is then only ever scaled. */
final class ScalingCalculator implements NodeCalculator {
    private final Sheet sheet;
    private final List<Terms> allTerms;
    private final double[] sums;
    private final double[] factors;
    private final Balance balance = new Balance();

    ScalingCalculator(Sheet sheet, List<Terms> allTerms) {
        this.sheet = sheet;
        this.allTerms = allTerms;
        sums = new double[sheet.losses.width];
        factors = new double[sheet.losses.width];
    }

    @Override
    public void reset() {}

    @Override
    public void apply(Level level, int node, int[] members, int start, int end, int columns) {
        int layers = level.layers()[node];
        boolean layersDiffer = true;
        // Downwards, since the first layer is the source of those that are not yet split off.
        for (int layer = layers - 1; layer >= 0; layer--) {
            if (layersDiffer) {
                layersDiffer = sum(layer, members, start, end, columns);
            }
            Terms terms = allTerms.get(level.terms()[level.firstTerms()[node] + layer]);
            for (int column = 0; column < columns; column++) {
                balance.set(sums[column], 0, 0, 0);
                terms.apply(balance, level.values()[node]);
                factors[column] = sums[column] > 0 ? balance.loss / sums[column] : 0;
            }
            scale(layer, members, start, end, columns);
        }
        for (int member = start; member < end; member++) {
            sheet.split[members[member]] = layers;
        }
    }

    /** {@return whether any of the inputs has been split into layers} */
    private boolean sum(int layer, int[] members, int start, int end, int columns) {
        double[] values = sheet.losses.values();
        boolean split = false;
        Arrays.fill(sums, 0);
        for (int member = start; member < end; member++) {
            int from = sheet.source(members[member], layer);
            split |= sheet.split[members[member]] > 1;
            for (int column = 0; column < columns; column++) {
                sums[column] += values[from + column];
            }
        }
        return split;
    }

    private void scale(int layer, int[] members, int start, int end, int columns) {
        double[] values = sheet.losses.values();
        for (int member = start; member < end; member++) {
            int from = sheet.source(members[member], layer);
            int to = sheet.at(members[member], layer);
            for (int column = 0; column < columns; column++) {
                values[to + column] = values[from + column] * factors[column];
            }
        }
    }
}
