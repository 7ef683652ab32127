package idem.examples.catloss;

import idem.api.Csv;
import idem.api.Input;
import java.util.ArrayList;
import java.util.List;

/** A row of {@code books.csv}. */
record Treaty(double attachment, double occurrenceLimit, double annualLimit, double share) {
    static List<Treaty> read(Input input) {
        List<Treaty> treaties = new ArrayList<>();
        Csv rows = Csv.open(input, "books.csv", "book", "attachment", "occurrence_limit", "annual_limit", "share");
        while (rows.next()) {
            rows.integer("book", treaties.size(), treaties.size());
            treaties.add(new Treaty(
                    rows.unsigned("attachment", Settings.MAX_NUMBER),
                    rows.unsigned("occurrence_limit", Settings.MAX_NUMBER),
                    rows.unsigned("annual_limit", Settings.MAX_NUMBER),
                    rows.unsigned("share", 1)));
        }
        return treaties;
    }
}
