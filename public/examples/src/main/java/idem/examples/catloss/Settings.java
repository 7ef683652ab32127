package idem.examples.catloss;

import idem.api.Csv;
import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Table;
import java.util.List;

/** The contents of {@code settings.csv}. */
record Settings(long seed, int years, int yearsPerPeriod, int samples, int perils, int regions, double surgeScale) {
    /** The largest decimal allowed in any input file. */
    static final double MAX_NUMBER = 1e12;

    /** The one exception, since the largest sizes need it. */
    private static final double MAX_SURGE_SCALE = 1e13;

    private static final int MAX_PERIODS = 100_000;
    private static final String FILE = "settings.csv";

    static Settings read(Input input) {
        List<String> keys = List.of("seed", "years", "years_per_period", "samples", "perils", "regions", "surge_scale");
        int[] lines = new int[keys.size()];
        int[] counts = new int[keys.size()];
        long seed = 0;
        double surgeScale = 0;
        Csv rows = Csv.open(input, FILE, "key", "value");
        while (rows.next()) {
            String key = rows.trimmed("key");
            int at = keys.indexOf(key);
            if (at < 0) {
                throw rows.mustBe("key", "one of " + String.join(", ", keys));
            }
            if (lines[at] > 0) {
                throw rows.invalid(key + " is already set on line " + lines[at]);
            }
            lines[at] = rows.line();
            switch (key) {
                case "seed" -> seed = rows.longInteger("value");
                case "surge_scale" -> surgeScale = positive(rows, "value", MAX_SURGE_SCALE);
                default -> counts[at] = rows.integer("value", 1, Integer.MAX_VALUE);
            }
        }
        for (int at = 0; at < lines.length; at++) {
            if (lines[at] == 0) {
                throw new InvalidInputException(FILE, "the setting " + keys.get(at) + " is missing");
            }
        }

        Settings settings = new Settings(seed, counts[1], counts[2], counts[3], counts[4], counts[5], surgeScale);
        int yearsLine = lines[keys.indexOf("years")];
        if (settings.years % settings.yearsPerPeriod != 0) {
            throw new InvalidInputException(FILE, yearsLine, "years must be a multiple of years_per_period");
        }
        if (settings.periods() > MAX_PERIODS) {
            throw new InvalidInputException(FILE, yearsLine, "years must make at most " + MAX_PERIODS + " periods");
        }
        return settings;
    }

    static double positive(Table rows, String column, double max) {
        double value = rows.unsigned(column, max);
        if (value == 0) {
            throw rows.mustBe(column, "above 0");
        }
        return value;
    }

    int periods() {
        return years / yearsPerPeriod;
    }
}
