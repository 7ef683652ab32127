package idem.verifier.classes;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads the tables of JDK members. A row is a line and the indented lines after it; {@code #} starts a comment. */
public final class Table {
    private Table() {}

    /** {@return the rows of the resource that lies beside {@code reader}} */
    public static List<String> rows(Class<?> reader, String resource) {
        List<String> rows = new ArrayList<>();
        try (InputStream in = Objects.requireNonNull(reader.getResourceAsStream(resource), resource)) {
            for (String line : new String(in.readAllBytes(), StandardCharsets.UTF_8).split("\n", -1)) {
                if (line.startsWith(" ")) {
                    rows.add(rows.removeLast() + " " + line.strip());
                } else if (!line.isBlank() && !line.startsWith("#")) {
                    rows.add(line.strip());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the table " + resource, e);
        }
        return rows;
    }

    /** {@return the words of each row, by its first word} */
    public static Map<String, List<String>> byFirstWord(Class<?> reader, String resource) {
        Map<String, List<String>> rows = new HashMap<>();
        for (String row : rows(reader, resource)) {
            List<String> words = List.of(row.split(" ", -1));
            rows.put(words.getFirst(), words.subList(1, words.size()));
        }
        return rows;
    }
}
