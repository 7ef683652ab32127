package idem.examples.deals;

import static idem.examples.common.Scramble.mix;

/** What a cedant insures in one zone: so many sites, which share the value evenly. */
record Exposure(int sites, double value) {
    /** Draws each site's damage from each of the events, whose amounts are their severities. */
    Losses groundUp(Losses strikes, long stream) {
        double[] amounts = new double[strikes.size()];
        for (int i = 0; i < amounts.length; i++) {
            amounts[i] = value * meanDamage(strikes.amounts()[i], mix(stream + strikes.events()[i]));
        }
        return new Losses(strikes.events(), strikes.years(), amounts);
    }

    private double meanDamage(double severity, long stream) {
        double sum = 0;
        for (int site = 0; site < sites; site++) {
            double u = (double) (mix(stream + site) >>> 11) * 0x1p-53;
            double stress = severity * 2 * u * u;
            sum += stress * stress / (1 + stress * stress);
        }
        return sum / sites;
    }
}
