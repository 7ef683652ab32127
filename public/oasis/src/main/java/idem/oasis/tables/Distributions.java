package idem.oasis.tables;

import idem.api.InvalidInputException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The probabilities of one table, in which the rows that share two ids give each bin once, and add up to 1. */
public final class Distributions {
    /** Tables often give their probabilities to a few places. */
    private static final double TOLERANCE = 1e-3;

    private record Ids(long first, long second) {}

    private record Bin(Ids ids, long bin) {}

    private record Total(double probability, int firstLine) {}

    private final Rows rows;
    private final String firstColumn;
    private final String secondColumn;
    private final String binColumn;
    private final String probabilityColumn;
    private final Set<Bin> bins = new HashSet<>();
    private final Map<Ids, Total> totals = new LinkedHashMap<>();

    public Distributions(Rows rows, String firstColumn, String secondColumn, String binColumn) {
        this.rows = rows;
        this.firstColumn = firstColumn;
        this.secondColumn = secondColumn;
        this.binColumn = binColumn;
        probabilityColumn = rows.either("probability", "prob");
    }

    /** Counts the current row in, and returns its probability. */
    public double add(long firstId) {
        Ids ids = new Ids(firstId, rows.longInteger(secondColumn));
        if (!bins.add(new Bin(ids, rows.longInteger(binColumn)))) {
            throw rows.mustBe(binColumn, "unique for its " + firstColumn + " and " + secondColumn);
        }
        double probability = rows.number(probabilityColumn, 1);
        Total before = totals.getOrDefault(ids, new Total(0, rows.line()));
        totals.put(ids, new Total(before.probability() + probability, before.firstLine()));
        return probability;
    }

    public void requireWhole() {
        for (Map.Entry<Ids, Total> total : totals.entrySet()) {
            if (Math.abs(total.getValue().probability() - 1) > TOLERANCE) {
                throw new InvalidInputException(
                        rows.file(),
                        total.getValue().firstLine(),
                        "probability must add up to 1 for " + firstColumn + " "
                                + total.getKey().first() + " and "
                                + secondColumn + " "
                                + Long.toUnsignedString(total.getKey().second()) + ", but comes to "
                                + total.getValue().probability());
            }
        }
    }
}
