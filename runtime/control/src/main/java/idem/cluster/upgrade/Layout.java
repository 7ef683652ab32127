package idem.cluster.upgrade;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The stored records of one build, as the text files beside this class describe them.
 *
 * <pre>
 * Generation(int number, long draw)             a record
 * Account(OPEN, SETTLED, AHEAD)          an enum
 * RunCommand(RunCommand.Cancel, ...)     a sealed interface
 * </pre>
 */
record Layout(Map<String, Definition> definitions) {
    private static final Layout FORMAT_3 = new Layout(Map.of()).changedBy(textOf("format-3.txt"));

    /** Newest first. A folder's number does not say which it has, since a build once renumbered folders it could not read. */
    static final List<Layout> OLD = oldLayouts();

    static final Layout FORMAT_4 = FORMAT_3.changedBy(textOf("format-4.txt"));

    /** A type's name, with its arguments if it is a collection or a map. */
    record Type(String name, List<Type> arguments) {
        static Type of(String text) {
            int open = text.indexOf('<');
            return open < 0
                    ? new Type(text, List.of())
                    : new Type(
                            text.substring(0, open),
                            split(text.substring(open + 1, text.length() - 1)).stream()
                                    .map(Type::of)
                                    .toList());
        }

        boolean isPrimitive() {
            return name.equals("int") || name.equals("long") || name.equals("boolean");
        }
    }

    sealed interface Definition {}

    record Fields(List<String> names, List<Type> types) implements Definition {}

    record Constants(List<String> names) implements Definition {}

    record Kinds(List<String> names) implements Definition {}

    Definition definitionOf(Type type) {
        return Objects.requireNonNull(definitions.get(type.name()), type.name());
    }

    boolean has(String record, String field) {
        return definitions.get(record) instanceof Fields fields
                && fields.names().contains(field);
    }

    private Layout changedBy(String text) {
        Map<String, Definition> next = new HashMap<>(definitions);
        text.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).forEach(line -> {
            int open = line.indexOf('(');
            next.put(line.substring(0, open), define(split(line.substring(open + 1, line.length() - 1))));
        });
        return new Layout(next);
    }

    private static Definition define(List<String> parts) {
        if (parts.isEmpty() || parts.getFirst().contains(" ")) {
            return new Fields(
                    parts.stream()
                            .map(part -> part.substring(part.lastIndexOf(' ') + 1))
                            .toList(),
                    parts.stream()
                            .map(part -> Type.of(part.substring(0, part.lastIndexOf(' '))))
                            .toList());
        }
        return parts.getFirst().contains(".") ? new Kinds(parts) : new Constants(parts);
    }

    /** Splits at the commas that are outside angle brackets. */
    private static List<String> split(String text) {
        List<String> parts = new ArrayList<>();
        int depth = 0;
        int start = 0;
        for (int at = 0; at <= text.length() && !text.isEmpty(); at++) {
            char next = at < text.length() ? text.charAt(at) : ',';
            depth += next == '<' ? 1 : next == '>' ? -1 : 0;
            if (next == ',' && depth == 0) {
                parts.add(text.substring(start, at).strip());
                start = at + 1;
            }
        }
        return parts;
    }

    private static List<Layout> oldLayouts() {
        List<Layout> layouts = new ArrayList<>(List.of(FORMAT_3));
        Stream.of(textOf("earlier-formats.txt").split("\\R\\R", -1))
                .forEach(changes -> layouts.add(layouts.getLast().changedBy(changes)));
        return List.copyOf(layouts);
    }

    private static String textOf(String name) {
        try (InputStream in = Objects.requireNonNull(Layout.class.getResourceAsStream(name), name)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
