package idem.api;

import java.util.List;
import java.util.stream.IntStream;

/** Finds a column under the names that people give it, so that {@code annual_limit} finds "Annual Limit". */
final class ColumnNames {
    private ColumnNames() {}

    /** {@return the columns that have just this name or, if none has, those that are spelled like it} */
    static int[] matching(List<String> columns, String name) {
        int[] same = IntStream.range(0, columns.size())
                .filter(field -> columns.get(field).equals(name))
                .toArray();
        String wanted = simplified(name);
        return same.length > 0 || wanted.isEmpty()
                ? same
                : IntStream.range(0, columns.size())
                        .filter(field -> simplified(columns.get(field)).equals(wanted))
                        .toArray();
    }

    private static String simplified(String name) {
        StringBuilder simple = new StringBuilder();
        for (int at = 0; at < name.length(); at++) {
            char c = name.charAt(at);
            if (c != '_' && c != '-' && !Character.isSpaceChar(c) && !Character.isWhitespace(c)) {
                simple.append(Character.toLowerCase(c));
            }
        }
        return simple.toString();
    }

    /** {@return whether these are a table's of keys and values, where each row holds another kind of thing} */
    static boolean areOfSettings(List<String> columns) {
        return matching(columns, "key").length > 0 && matching(columns, "value").length > 0;
    }
}
