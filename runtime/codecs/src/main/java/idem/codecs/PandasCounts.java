package idem.codecs;

import idem.api.data.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** pandas stores a period or a duration as a plain count of some unit, and says so only in a note in the footer. The year 2027 is 57 there. */
final class PandasCounts {
    private static final String TEXT = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
    private static final Pattern COLUMN = Pattern.compile("\"field_name\": ?(" + TEXT + "), ?\"pandas_type\": ?" + TEXT
            + ", ?\"numpy_type\": ?\"((?:period|timedelta64|duration)\\[[\\w-]++\\])");

    private PandasCounts() {}

    /** {@return the types of such columns, by their names} */
    static Map<String, String> in(Map<String, String> notes) {
        Map<String, String> types = new HashMap<>();
        COLUMN.matcher(notes.getOrDefault("pandas", ""))
                .results()
                .forEach(column -> types.put(Json.parse(column.group(1), String.class), "pandas's " + column.group(2)));
        return types;
    }
}
