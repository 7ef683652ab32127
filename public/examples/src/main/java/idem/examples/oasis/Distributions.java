package idem.examples.oasis;

import idem.api.Csv;
import idem.api.InvalidInputException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The probabilities of one table, in which the rows that share two ids give each bin once, and add up to 1. */
final class Distributions {
    /** Tables often give their probabilities to a few places. */
    private static final double TOLERANCE = 1e-3;

    private record Ids(long first, long second) {}

    private record Bin(Ids ids, long bin) {}

    private record Total(double probability, int firstLine) {}

    private final String file;
    private final String firstColumn;
    private final String secondColumn;
    private final String binColumn;
    private final Set<Bin> bins = new HashSet<>();
    private final Map<Ids, Total> totals = new LinkedHashMap<>();

    Distributions(String file, String firstColumn, String secondColumn, String binColumn) {
        this.file = file;
        this.firstColumn = firstColumn;
        this.secondColumn = secondColumn;
        this.binColumn = binColumn;
    }

    /** Counts a row in, and returns its probability. */
    double add(Csv row) {
        Ids ids = new Ids(row.longInteger(firstColumn), row.longInteger(secondColumn));
        if (!bins.add(new Bin(ids, row.longInteger(binColumn)))) {
            throw row.mustBe(binColumn, "unique for its " + firstColumn + " and " + secondColumn);
        }
        double probability = row.unsigned("probability", 1);
        Total before = totals.getOrDefault(ids, new Total(0, row.line()));
        totals.put(ids, new Total(before.probability() + probability, before.firstLine()));
        return probability;
    }

    void requireWhole() {
        for (Total total : totals.values()) {
            if (Math.abs(total.probability() - 1) > TOLERANCE) {
                throw new InvalidInputException(
                        file,
                        total.firstLine(),
                        "probability must add up to 1 for this " + firstColumn + " and " + secondColumn
                                + ", but comes to " + total.probability());
            }
        }
    }
}
