package idem.examples.oasis;

import java.util.ArrayList;
import java.util.List;

/** Scales its items' losses down in proportion wherever, together, they are more than it is worth. */
final class Coverage implements LossSink {
    private final double insuredValue;
    private final LossSink groundUp;
    private final List<List<LossSink>> termsByItem;
    private final List<double[]> lossesByItem = new ArrayList<>();

    /** Takes its items in their wiring order, which is the order in which their losses are served. */
    Coverage(double insuredValue, LossSink groundUp, List<List<LossSink>> termsByItem) {
        this.insuredValue = insuredValue;
        this.groundUp = groundUp;
        this.termsByItem = termsByItem;
    }

    @Override
    public void add(int batch, double[] losses) {
        lossesByItem.add(losses);
        if (lossesByItem.size() < termsByItem.size()) {
            return;
        }
        double[] uncapped = Batch.nothing();
        for (double[] each : lossesByItem) {
            uncapped = Batch.add(uncapped, each);
        }
        double[] capped = Batch.nothing();
        for (int item = 0; item < termsByItem.size(); item++) {
            double[] share = lossesByItem.get(item);
            for (int event = 0; event < share.length; event++) {
                if (uncapped[event] > insuredValue) {
                    share[event] *= insuredValue / uncapped[event];
                }
            }
            capped = Batch.add(capped, share);
            for (LossSink terms : termsByItem.get(item)) {
                terms.add(batch, share);
            }
        }
        for (List<LossSink> terms : termsByItem) {
            LossSink.advance(terms, batch);
        }
        LossSink.conclude(List.of(groundUp), batch, capped);
        lossesByItem.clear();
    }
}
