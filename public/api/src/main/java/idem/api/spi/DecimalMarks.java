package idem.api.spi;

import idem.api.InputFile;
import idem.api.Table;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The decimal marks that whoever runs a program has declared for its input. They are in a table of their own, which the
 * program does not see, so that any program can be given them and the manifest has their hash.
 */
public final class DecimalMarks {
    /** The table, with the columns {@code key} and {@code value}. */
    public static final String FILE = "csv-settings.csv";

    /** The key for all files. With a colon and more, it is for those whose names begin so. */
    public static final String KEY = "csv.decimal_mark";

    /** Its numbers are typed on command lines, so a key for all files is not meant for it. */
    private static final String PROGRAMS_SETTINGS = "settings.csv";

    private final NavigableMap<String, Character> byPrefix = new TreeMap<>();

    /** Declares none. */
    public DecimalMarks() {}

    /** Reads the declarations for an input that has these {@code files}. */
    public DecimalMarks(InputFile table, List<String> files) {
        for (Table rows = Table.open(table, "key", "value"); rows.next(); ) {
            String key = rows.trimmed("key");
            if (!isKey(key)) {
                throw rows.mustBe("key", KEY + " or " + KEY + ":FILE");
            }
            String prefix = key.substring(Math.min(key.length(), KEY.length() + 1));
            char mark = switch (rows.trimmed("value")) {
                case "point", "." -> '.';
                case "comma", "," -> ',';
                default -> throw rows.mustBe("value", "point or comma, for " + key);
            };
            if (!prefix.isEmpty() && files.stream().noneMatch(file -> file.startsWith(prefix))) {
                throw rows.invalid(key + " is for no file, since no name in the input begins with " + prefix);
            } else if (byPrefix.put(prefix, mark) != null) {
                throw rows.invalid(key + " is set twice");
            }
        }
    }

    /** {@return whether a setting belongs in {@link #FILE}} */
    public static boolean isKey(String key) {
        return key.equals(KEY) || key.startsWith(KEY + ":");
    }

    /** {@return the file, with the mark of the longest key that is for it, if any} */
    public InputFile applyTo(InputFile file) {
        boolean isSettings = FileNames.isSpelling(file.name(), PROGRAMS_SETTINGS);
        return byPrefix.descendingMap().entrySet().stream()
                .filter(mark ->
                        mark.getKey().isEmpty() ? !isSettings : file.name().startsWith(mark.getKey()))
                .findFirst()
                .map(mark -> file.withDecimalMark(mark.getValue()))
                .orElse(file);
    }
}
