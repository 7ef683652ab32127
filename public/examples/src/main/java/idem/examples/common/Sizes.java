package idem.examples.common;

import idem.api.Csv;
import idem.api.Input;
import idem.api.InvalidInputException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The sizes of an example, from an optional {@code settings.csv} with the columns {@code key,value}. */
public final class Sizes {
    private static final String FILE = "settings.csv";

    private final Map<String, Long> values = new HashMap<>();

    /** Reads the file, which may set any of {@code keys} to a whole number. */
    public Sizes(Input input, String... keys) {
        input.declareSettings(keys);
        if (!input.has(FILE)) {
            return;
        }
        Csv rows = Csv.open(input, FILE, "key", "value");
        while (rows.next()) {
            if (!Arrays.asList(keys).contains(rows.trimmed("key"))) {
                throw rows.mustBe("key", "one of " + String.join(", ", keys));
            }
            if (values.put(rows.trimmed("key"), rows.longInteger("value")) != null) {
                throw rows.invalid(rows.trimmed("key") + " is set twice");
            }
        }
    }

    /** Returns a size that may need 64 bits. */
    public long getLong(String key, long min, long byDefault) {
        long value = values.getOrDefault(key, byDefault);
        if (value < min) {
            throw new InvalidInputException(FILE, key + " must be at least " + min);
        }
        return value;
    }

    public int get(String key, int min, int byDefault) {
        long value = getLong(key, min, byDefault);
        if (value > Integer.MAX_VALUE) {
            throw new InvalidInputException(FILE, key + " must be at most " + Integer.MAX_VALUE);
        }
        return (int) value;
    }
}
