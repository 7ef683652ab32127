package idem.examples.catloss;

import idem.api.Csv;
import idem.api.Input;
import java.util.ArrayList;
import java.util.List;

/** A row of {@code policies.csv}. */
record Cover(
        int book,
        double position,
        double value,
        double fragility,
        double deductible,
        double limit,
        double annualLimit) {
    static List<Cover> read(Input input, Settings settings, int books) {
        List<Cover> covers = new ArrayList<>();
        Csv rows = Csv.open(
                input,
                "policies.csv",
                "policy",
                "book",
                "position",
                "value",
                "fragility",
                "deductible",
                "limit",
                "annual_limit");
        double previous = 0;
        while (rows.next()) {
            rows.integer("policy", covers.size(), covers.size());
            int book = rows.integer("book", 0, Integer.MAX_VALUE);
            if (book >= books) {
                throw rows.mustBe("book", "one of the " + books + " in books.csv");
            }
            double position = rows.unsigned("position", Settings.MAX_NUMBER);
            if (position >= settings.regions()) {
                throw rows.mustBe("position", "below the number of regions, " + settings.regions());
            }
            if (position < previous) {
                throw rows.mustBe("position", "at least the previous policy's " + previous);
            }
            previous = position;
            covers.add(new Cover(
                    book,
                    position,
                    rows.unsigned("value", Settings.MAX_NUMBER),
                    rows.unsigned("fragility", Settings.MAX_NUMBER),
                    rows.unsigned("deductible", Settings.MAX_NUMBER),
                    rows.unsigned("limit", Settings.MAX_NUMBER),
                    rows.unsigned("annual_limit", Settings.MAX_NUMBER)));
        }
        return covers;
    }
}
