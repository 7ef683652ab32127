package idem.oasis.tables;

import idem.api.Csv;
import idem.api.Input;
import idem.api.InvalidInputException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A run's input. A table is named by its path without an ending, such as {@code static/footprint}. The folder remembers
 * which were read, so that none that might change the losses is passed over.
 */
public final class Folder {
    private static final String ENDING = "\\.(csv(\\.gz)?|(bin|idx)(\\.z)?|parquet)$";
    private static final String ANY_TABLE = "(?i).*\\.(csv|tsv|bin|idx|parquet)([./].*)?";

    private final Input input;
    private final Set<String> files;
    private final boolean asOasis;
    private final Set<String> read = new HashSet<>();

    /**
     * Opens the folder.
     *
     * @param asOasis whether to read it as Oasis does: a binary form before CSV, and every number as a {@code float}
     */
    public Folder(Input input, boolean asOasis) {
        this.input = input;
        this.asOasis = asOasis;
        files = new TreeSet<>(input.files());
    }

    public boolean hasFile(String file) {
        return files.contains(file);
    }

    public boolean has(String table) {
        return hasCsv(table) || hasFile(table + ".bin") || hasFile(table + ".bin.z") || hasFile(table + ".parquet");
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
        return hasFile(table + ending) && (asOasis || !hasCsv(table));
    }

    public byte[] bytes(String file) {
        read.add(file.replaceFirst(ENDING, ""));
        return input.bytes(file);
    }

    /** Opens a table whose binary form has no header, and records as {@link BinaryRows} describes them. */
    public Rows open(String table, String layout) {
        return open(table, 0, layout);
    }

    public Rows open(String table, int headerBytes, String layout) {
        if (!takes(table, ".bin")) {
            return openText(table);
        }
        byte[] bytes = bytes(table + ".bin");
        return new BinaryRows(table + ".bin", bytes, headerBytes, bytes.length, layout);
    }

    public Rows openText(String table) {
        String file = table + ".csv";
        if (hasFile(file) && hasFile(file + ".gz")) {
            throw new InvalidInputException(file + ".gz", "is a second copy of " + file + "; remove one of the two");
        }
        for (String ending : List.of(".parquet", ".bin.z", ".bin")) {
            if (!hasCsv(table) && hasFile(table + ending)) {
                throw new InvalidInputException(
                        table + ending, "is in a form that this program does not read; give it as CSV");
            }
        }
        read.add(table);
        return new CsvRows(hasFile(file) ? file : file + ".gz", Csv.open(input, file), asOasis);
    }

    /** Refuses every table that has not been read, unless its path matches the pattern {@code harmless}. */
    public void refuseUnread(String harmless) {
        for (String file : files) {
            String table = file.replaceFirst(ENDING, "");
            if (file.matches(ANY_TABLE) && !read.contains(table) && !table.matches(harmless)) {
                throw new InvalidInputException(
                        file, "might change the losses, and this program does not apply it; remove it to go without");
            }
        }
    }

    private boolean hasCsv(String table) {
        return hasFile(table + ".csv") || hasFile(table + ".csv.gz");
    }
}
