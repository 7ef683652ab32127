package idem.examples.oasis;

import java.util.List;

/** Holds its part of the footprint, and works out the damage once for all the items that are equally vulnerable. */
final class HazardCell implements Cell {
    record Exposure(Model.Curve curve, List<Asset> items) {}

    private final int[] events;
    private final int[] intensities;
    private final double[] probabilities;
    private final List<Exposure> exposures;
    private int next;

    /** Takes its hits by ascending event. */
    HazardCell(List<Model.Hit> hits, List<Exposure> exposures) {
        events = new int[hits.size()];
        intensities = new int[hits.size()];
        probabilities = new double[hits.size()];
        for (int i = 0; i < events.length; i++) {
            events[i] = hits.get(i).event();
            intensities[i] = hits.get(i).intensity();
            probabilities[i] = hits.get(i).probability();
        }
        this.exposures = exposures;
    }

    @Override
    public void strike(int batch) {
        int first = next;
        while (next < events.length && events[next] / Batch.EVENTS == batch) {
            next++;
        }
        for (Exposure exposure : exposures) {
            double[] ratios = first == next ? Batch.nothing() : new double[Batch.EVENTS];
            for (int hit = first; hit < next; hit++) {
                ratios[events[hit] % Batch.EVENTS] += exposure.curve().ratio(intensities[hit]) * probabilities[hit];
            }
            for (Asset item : exposure.items()) {
                item.damage(batch, ratios);
            }
        }
    }
}
