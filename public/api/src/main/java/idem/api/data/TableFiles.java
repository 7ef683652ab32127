package idem.api.data;

import idem.api.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Finds the files of a table, in the order of its rows. */
final class TableFiles {
    private TableFiles() {}

    /** Returns the name itself if nothing matches, so that opening it says what is missing. */
    static List<String> matching(Input input, String name) {
        if (input.has(name)) {
            return List.of(name);
        }
        String folder = name.endsWith("/") ? name.substring(0, name.length() - 1) : name;
        // Spark and others leave _SUCCESS, _temporary and .crc files beside a table's parts, and Idem leaves checksums.
        Pattern pattern =
                Pattern.compile(Pattern.quote(folder).replace("*", "\\E(?!(?<![^/])[._])[^/]*\\Q") + "(/[^._/][^/]*)*");
        List<String> files = new ArrayList<>();
        for (String file : input.files()) {
            if (pattern.matcher(file).matches() && !file.matches("(?i)(.*/)?SHA256SUMS(\\.txt)?")) {
                files.add(file);
            }
        }
        files.sort((first, second) -> sortKey(first).compareTo(sortKey(second)));
        return files.isEmpty() ? List.of(name) : files;
    }

    /** Puts its length before each number, so that {@code part-2} comes before {@code part-10}. */
    private static String sortKey(String file) {
        return Pattern.compile("0*([0-9]+)")
                .matcher(file)
                .replaceAll(
                        number -> "0" + String.format("%03d", number.group(1).length()) + number.group(1));
    }
}
