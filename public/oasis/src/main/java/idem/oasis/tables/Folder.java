package idem.oasis.tables;

import idem.api.Input;
import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A run's input. A table is named by its path without an ending, such as {@code static/footprint}, and found whatever its
 * capitals. The folder remembers which were read, so that none that might change the losses is passed over.
 */
public final class Folder {
    private static final String ENDING = "\\.(csv(\\.gz)?|(bin|idx)(\\.z)?|parquet)$";
    private static final String ANY_TABLE = ".*\\.(csv|tsv|bin|idx|parquet)([./].*)?";

    /** The tables for which Oasis takes Parquet before CSV. */
    private static final String PARQUET_FIRST = ".*/(fm_\\w+|\\w+summaryxref|\\w+_summary_map|quantile|footprint\\w*)";

    private final Input input;
    private final boolean asOasis;

    /** By their names in lower case. */
    private final Map<String, String> files = new TreeMap<>();

    private final Set<String> read = new HashSet<>();

    /**
     * Opens the folder.
     *
     * @param asOasis whether to read it as Oasis does: a binary form before CSV, and every number as a {@code float}
     */
    public Folder(Input input, boolean asOasis) {
        this.input = input;
        this.asOasis = asOasis;
        for (String file : input.files()) {
            String other = files.put(lower(file), file);
            if (other != null && lower(file).matches(ANY_TABLE)) {
                throw secondCopy(file, other);
            }
        }
    }

    public boolean hasFile(String file) {
        return files.containsKey(lower(file));
    }

    public boolean has(String table) {
        return hasHeaded(table) || hasFile(table + ".bin") || hasFile(table + ".bin.z");
    }

    /** {@return the first of some tables that is there, or else the first} */
    public String firstOf(String... tables) {
        for (String table : tables) {
            if (has(table)) {
                return table;
            }
        }
        return tables[0];
    }

    /** {@return whether the table is to be read from the file with this ending, rather than as CSV} */
    public boolean takes(String table, String ending) {
        return hasFile(table + ending) && (asOasis || !hasHeaded(table));
    }

    public InputFile file(String file) {
        read.add(lower(file).replaceFirst(ENDING, ""));
        return input.file(spelled(file));
    }

    public byte[] bytes(String file) {
        return input.bytes(spelled(file));
    }

    /**
     * Opens a table whose binary form has no header.
     *
     * @param key a column that it has in every version of Oasis, by which a CSV file's header is told from a title
     * @param layout its binary records, as {@link BinaryRows} describes them
     */
    public Rows open(String table, String key, String layout) {
        return open(table, key, 0, layout);
    }

    public Rows open(String table, String key, int headerBytes, String layout) {
        if (!takes(table, ".bin")) {
            return openHeaded(table, key);
        }
        InputFile file = file(table + ".bin");
        return new BinaryRows(file, headerBytes, file.size(), layout);
    }

    /** Opens a table in a form that names its columns: CSV or Parquet. */
    public Rows openHeaded(String table, String key) {
        String file = table + ".csv";
        if (hasFile(file) && hasFile(file + ".gz")) {
            throw secondCopy(spelled(file + ".gz"), spelled(file));
        }
        for (String ending : List.of(".bin.z", ".bin")) {
            if (!hasHeaded(table) && hasFile(table + ending)) {
                throw new InvalidInputException(
                        spelled(table + ending), "is in a form that this program does not read; give it as CSV");
            }
        }
        file += hasFile(file + ".gz") ? ".gz" : "";
        if (hasFile(table + ".parquet")
                && (!hasFile(file) || (asOasis && lower(table).matches(PARQUET_FIRST)))) {
            file = table + ".parquet";
        }
        read.add(lower(table));
        return new TableRows(spelled(file), Table.open(input, spelled(file), key), asOasis);
    }

    /** Refuses every table that has not been read, unless its path matches the pattern {@code harmless}. */
    public void refuseUnread(String harmless) {
        for (Map.Entry<String, String> file : files.entrySet()) {
            String table = file.getKey().replaceFirst(ENDING, "");
            if (file.getKey().matches(ANY_TABLE) && !read.contains(table) && !table.matches("(?i)" + harmless)) {
                throw new InvalidInputException(
                        file.getValue(),
                        "might change the losses, and this program does not apply it; remove it to go without");
            }
        }
    }

    /** {@return whether a table is there in a form that names its columns} */
    public boolean hasHeaded(String table) {
        return hasFile(table + ".csv") || hasFile(table + ".csv.gz") || hasFile(table + ".parquet");
    }

    private String spelled(String file) {
        return files.getOrDefault(lower(file), file);
    }

    private static String lower(String name) {
        return name.toLowerCase(Locale.ROOT);
    }

    private static InvalidInputException secondCopy(String file, String first) {
        return new InvalidInputException(file, "is a second copy of " + first + "; remove one of the two");
    }
}
