package idem.examples.oasis;

/** Turns damage into money. */
final class InsuredItem implements Asset {
    private final double insuredValue;
    private final LossSink coverage;

    InsuredItem(double insuredValue, LossSink coverage) {
        this.insuredValue = insuredValue;
        this.coverage = coverage;
    }

    @Override
    public void damage(int batch, double[] ratios) {
        double[] losses = new double[ratios.length];
        for (int event = 0; event < losses.length; event++) {
            losses[event] = insuredValue * ratios[event];
        }
        coverage.add(batch, losses);
        coverage.mark(batch + 1L);
    }
}
