package idem.api;

import idem.api.spi.Field;
import idem.api.spi.Spellings;
import idem.api.spi.Values;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder such as {@code year=2027}, in whose name Spark, Hive, pyarrow and DuckDB keep a column that they leave out of its files.
 *
 * @param text null for a null
 * @param number what the text spells, or null if that is no number
 */
record PartitionFolder(
        String column, @Nullable String text, @Nullable BigDecimal number) {
    private static final String NULL = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})++");
    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,38}(\\.\\d{1,38})?([eE][-+]?\\d{1,3})?");

    /** {@return those that a file lies in, but for any that name one of its own {@code columns}} */
    static List<PartitionFolder> of(String file, List<String> columns) {
        List<PartitionFolder> folders = new ArrayList<>();
        String[] names = file.split("/", -1);
        for (int at = 0; at < names.length - 1; at++) {
            String[] parts = names[at].split("=", 2);
            if (parts.length == 2 && Spellings.matching(columns, unescaped(parts[0])).length == 0) {
                String text = parts[1].equals(NULL) ? null : unescaped(parts[1]);
                boolean isNumber = text != null && NUMBER.matcher(text).matches();
                folders.add(new PartitionFolder(unescaped(parts[0]), text, isNumber ? new BigDecimal(text) : null));
            }
        }
        return folders;
    }

    /** {@return the folder that a file lies in, and those above it for as long as each is a partition} Each ends in a slash, or is the top. */
    static Stream<String> foldersAbove(String file) {
        return Stream.iterate(
                parentOf(file),
                Objects::nonNull,
                folder -> folder.indexOf('=', parentOf(folder).length()) < 0 ? null : parentOf(folder));
    }

    private static String parentOf(String path) {
        return path.substring(0, path.lastIndexOf('/', path.length() - 2) + 1);
    }

    Field field() {
        return new Field(column, "text", Field.Kind.TEXT, Field.BYTES, 0, 0, 0, true);
    }

    Values value() {
        return Values.boxed(new @Nullable Object[] {text});
    }

    private static String unescaped(String name) {
        return ESCAPES.matcher(name)
                .replaceAll(escapes ->
                        Matcher.quoteReplacement(new String(bytesOf(escapes.group()), StandardCharsets.UTF_8)));
    }

    private static byte[] bytesOf(String escapes) {
        byte[] bytes = new byte[escapes.length() / 3];
        for (int at = 0; at < bytes.length; at++) {
            bytes[at] = (byte) Integer.parseInt(escapes.substring(3 * at + 1, 3 * at + 3), 16);
        }
        return bytes;
    }
}
