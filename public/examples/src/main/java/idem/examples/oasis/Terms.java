package idem.examples.oasis;

import java.util.List;

/** One node of the policy terms. It adds up what it is fed, and passes on what its layers pay of that. */
final class Terms implements LossSink {
    private final int feeds;
    private final List<Layer> layers;
    private final List<LossSink> above;
    private double[] total = Batch.nothing();
    private int fed;

    Terms(int feeds, List<Layer> layers, List<LossSink> above) {
        this.feeds = feeds;
        this.layers = layers;
        this.above = above;
    }

    @Override
    public void add(int batch, double[] losses) {
        total = Batch.add(total, losses);
        if (++fed < feeds) {
            return;
        }
        double[] paid = new double[total.length];
        for (Layer layer : layers) {
            for (int event = 0; event < paid.length; event++) {
                paid[event] += layer.pay(total[event]);
            }
        }
        LossSink.conclude(above, batch, paid);
        total = Batch.nothing();
        fed = 0;
    }
}
