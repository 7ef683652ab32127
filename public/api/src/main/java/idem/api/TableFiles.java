package idem.api;

import idem.api.spi.FileNames;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Finds the files of a table, in the order of its rows. */
final class TableFiles {
    /** What Spark, Hadoop, Dask and macOS leave among the parts. Any other file may hold rows, and so is read or refused. */
    private static final Pattern MARKER =
            Pattern.compile("(.*/)?(_SUCCESS|_(common_)?metadata|\\.[^/]+\\.crc|\\.DS_Store|\\._[^/]+)");

    private static final Pattern NUMBER = Pattern.compile("0*([0-9]+)");

    private TableFiles() {}

    static List<String> matching(Input input, String name) {
        if (input.has(name)) {
            return List.of(name);
        }
        String folder = name.endsWith("/") ? name.substring(0, name.length() - 1) : name;
        Pattern pattern = Pattern.compile(Pattern.quote(folder).replace("*", "\\E[^/]*\\Q") + "(/.*)?");
        List<String> files = input.files().stream()
                .filter(file -> pattern.matcher(file).matches()
                        && !MARKER.matcher(file).matches()
                        && !FileNames.isChecksumList(file))
                .sorted(Comparator.comparing(TableFiles::sortKey))
                .toList();
        if (files.isEmpty()) {
            throw new InvalidInputException(name, "no such file in the input");
        }
        for (String file : files) {
            if (file.contains("/_temporary/")) {
                throw new InvalidInputException(
                        file, "is left from a write that did not finish; write the table again, or remove _temporary");
            }
        }
        return files;
    }

    /** Puts its length before each number, so that {@code part-2} comes before {@code part-10}. */
    private static String sortKey(String file) {
        return NUMBER.matcher(file)
                .replaceAll(number ->
                        String.format(Locale.ROOT, "%04d%s", number.group(1).length(), number.group(1)));
    }
}
