package idem.cli;

import idem.api.Csv;
import idem.api.InputFile;
import idem.cluster.transport.Sha256;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An input whose {@code settings.csv} has the values of {@code --set} in place of its own. Its other rows and columns stay, and
 * so does its separator, which says how its numbers are written.
 */
final class SettingsOverlay implements RandomAccessInput {
    private static final String FILE = "settings.csv";
    private static final String KEY = "key";
    private static final String VALUE = "value";

    private static final Pattern HEADER = Pattern.compile("(?im)^(?=.*key)(?=.*value).*?(?:key|value)[\" ]*([,;\t|])");
    private static final int MOST_BYTES_BEFORE_ROWS = 1 << 16;

    private final RandomAccessInput base;
    private final List<String> files;
    private final byte[] table;

    SettingsOverlay(RandomAccessInput base, Map<String, String> settings) {
        this.base = base;
        Optional<InputFile> own = base.has(FILE) ? Optional.of(base.file(FILE)) : Optional.empty();
        files = Stream.concat(
                        base.files().stream().filter(file -> own.isEmpty() || !isSpellingOfSettings(file)),
                        Stream.of(FILE))
                .sorted()
                .toList();
        table = merge(own, settings).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public List<String> files() {
        return files;
    }

    @Override
    public FileContent open(String file) {
        return file.equals(FILE) ? FileContent.of(table) : base.open(file);
    }

    /** Turns the hashes of the base's files into those of what a program sees. */
    SortedMap<String, String> hashes(Map<String, String> ofBase) {
        SortedMap<String, String> hashes = new TreeMap<>(ofBase);
        hashes.keySet().retainAll(files);
        hashes.put(FILE, Sha256.of(table));
        return hashes;
    }

    private static boolean isSpellingOfSettings(String file) {
        return file.equalsIgnoreCase(FILE) || file.equalsIgnoreCase(FILE + ".gz");
    }

    private String merge(Optional<InputFile> own, Map<String, String> settings) {
        List<String> columns = List.of(KEY, VALUE);
        List<Map<String, String>> rows = new ArrayList<>();
        Map<String, String> unused = new LinkedHashMap<>(settings);
        char separator = ',';
        if (own.isPresent()) {
            Csv csv = Csv.open(base, FILE, KEY, VALUE);
            separator = separatorOf(own.get());
            columns = Stream.concat(
                            columns.stream(),
                            csv.columns().stream()
                                    .filter(column -> !column.strip().matches("(?i)key|value|")))
                    .toList();
            while (csv.next()) {
                Map<String, String> row = columns.stream().collect(Collectors.toMap(column -> column, csv::text));
                String key = csv.trimmed(KEY);
                if (settings.containsKey(key)) {
                    row.put(VALUE, settings.get(key));
                    unused.remove(key);
                }
                rows.add(row);
            }
        }
        unused.forEach((key, value) -> rows.add(Map.of(KEY, key, VALUE, value)));
        StringBuilder text = new StringBuilder(line(columns, separator));
        for (Map<String, String> row : rows) {
            text.append(line(
                    columns.stream().map(column -> row.getOrDefault(column, "")).toList(), separator));
        }
        return text.toString();
    }

    /** Returns the separator of the header, which {@link Csv} has found to be there. */
    private static char separatorOf(InputFile file) {
        byte[] start = new byte[(int) Math.min(file.size(), MOST_BYTES_BEFORE_ROWS)];
        file.read(0, start, 0, start.length);
        Matcher header = HEADER.matcher(new String(start, StandardCharsets.ISO_8859_1));
        return header.find() ? header.group(1).charAt(0) : ',';
    }

    private static String line(List<String> cells, char separator) {
        return cells.stream()
                .map(cell -> cell.chars().anyMatch(c -> c == separator || c == '"' || c == '\n' || c == '\r')
                        ? '"' + cell.replace("\"", "\"\"") + '"'
                        : cell)
                .collect(Collectors.joining(String.valueOf(separator), "", "\n"));
    }
}
