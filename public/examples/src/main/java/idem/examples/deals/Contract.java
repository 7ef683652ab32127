package idem.examples.deals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Gathers a period's subject losses, applies its terms, and passes on what it pays. */
final class Contract implements Deal {
    private record Cover(Deal deal, double part) {}

    private final String name;
    private final long stream;
    private final Horizon horizon;
    private final Terms terms;
    private final Unit unit;
    private final Map<Integer, Exposure> exposures = new HashMap<>();
    private final List<Cover> covers = new ArrayList<>();
    private int subjects;

    private final List<Losses.Part> gathered = new ArrayList<>();
    private double total;
    private double worstYear;
    private int yearsWithLoss;

    Contract(String name, long stream, Horizon horizon, Terms terms, Unit unit) {
        this.name = name;
        this.stream = stream;
        this.horizon = horizon;
        this.terms = terms;
        this.unit = unit;
    }

    /** Returns false if it has that zone already. */
    boolean expose(int zone, Exposure exposure) {
        subjects++;
        return exposures.put(zone, exposure) == null;
    }

    void cedeTo(Contract coverer, Deal reference, double part) {
        coverer.subjects++;
        covers.add(new Cover(reference, part));
    }

    boolean hasSubjects() {
        return subjects > 0;
    }

    boolean isInward() {
        return !exposures.isEmpty();
    }

    @Override
    public void strikes(int period, int zone, Losses severities) {
        payments(
                period,
                Objects.requireNonNull(exposures.get(zone)).groundUp(severities, stream + ((long) zone << 32)),
                1);
    }

    @Override
    public void payments(int period, Losses paid, double part) {
        gathered.add(new Losses.Part(paid, part));
        if (gathered.size() == subjects) {
            settle(period, terms.apply(Losses.sum(gathered)));
            gathered.clear();
        }
    }

    private void settle(int period, Losses paid) {
        for (Cover cover : covers) {
            cover.deal.payments(period, paid, cover.part);
            cover.deal.mark(period + 1);
        }
        int start = horizon.start(period);
        double[] byYear = new double[horizon.start(period + 1) - start];
        for (int i = 0; i < paid.size(); i++) {
            byYear[paid.years()[i] - start] += paid.amounts()[i];
        }
        for (double year : byYear) {
            total += year;
            worstYear = Math.max(worstYear, year);
            yearsWithLoss += year > 0 ? 1 : 0;
        }
        unit.book(period, isInward(), byYear);
        unit.mark(period + 1);
        if (period + 1 == horizon.periods()) {
            unit.summary(period + 1, name, total / horizon.years(), worstYear, yearsWithLoss);
            unit.close();
        }
    }
}
