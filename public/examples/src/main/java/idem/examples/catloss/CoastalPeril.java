package idem.examples.catloss;

import idem.api.Future;

/** Strikes every region that an event reaches. */
record CoastalPeril(Region[] regions) implements Peril {
    @Override
    public void event(int event, int year, double position, double radius, double severity, Future<Double> index) {
        int first = (int) Math.max(0, Math.floor(position - radius));
        int last = (int) Math.min(regions.length - 1, Math.floor(position + radius));
        for (int region = first; region <= last; region++) {
            regions[region].strike(event, year, position, radius, severity, index);
        }
    }

    @Override
    public void endPeriod(int nextEvent) {
        for (Region region : regions) {
            region.mark(nextEvent);
        }
    }
}
