package idem.api.data;

import idem.api.spi.Columns;
import idem.api.spi.Misuse;
import idem.api.spi.RecordTypes;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Arrays;
import java.util.Collection;
import java.util.Currency;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes values as JSON, without spaces. */
final class JsonWriter {
    private JsonWriter() {}

    /** Writes a value that has {@code depth} others around it. */
    static void write(@Nullable Object value, StringBuilder out, int depth) {
        if (depth > Misuse.MAX_VALUE_DEPTH) {
            throw Misuse.nestedTooDeep();
        }
        switch (value) {
            case null -> out.append("null");
            case Boolean truth -> out.append(truth.booleanValue());
            case Number number -> {
                if ((number instanceof Double || number instanceof Float) && !Double.isFinite(number.doubleValue())) {
                    throw new IllegalArgumentException("JSON has no number for " + number + "; write null or a string");
                }
                out.append(number);
            }
            case Optional<?> optional -> write(optional.orElse(null), out, depth + 1);
            case Collection<?> elements -> {
                String before = "";
                out.append('[');
                for (Object element : elements) {
                    write(element, out.append(before), depth + 1);
                    before = ",";
                }
                out.append(']');
            }
            case Map<?, ?> members -> {
                String before = "";
                Set<String> names = new HashSet<>();
                out.append('{');
                for (Map.Entry<?, ?> member : members.entrySet()) {
                    String name = textOf(member.getKey());
                    if (!names.add(name)) {
                        throw new IllegalArgumentException(
                                "two keys of a map are both " + name + " in JSON; give its keys one type");
                    }
                    quote(name, out.append(before));
                    write(member.getValue(), out.append(':'), depth + 1);
                    before = ",";
                }
                out.append('}');
            }
            case Record record -> write(membersOf(record), out, depth);
            case Object[] elements -> write(Arrays.asList(elements), out, depth);
            case Object array when array.getClass().isArray() -> write(Columns.values(array), out, depth);
            default -> quote(textOf(value), out);
        }
    }

    private static Map<String, @Nullable Object> membersOf(Record record) {
        String[] names = RecordTypes.names(record.getClass());
        @Nullable Object[] components = Columns.components(Accessors.asShown(record));
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (int at = 0; at < names.length; at++) {
            members.put(names[at], components[at]);
        }
        return members;
    }

    private static String textOf(@Nullable Object value) {
        return switch (value) {
            case Enum<?> constant -> constant.name();
            case CharSequence _,
                    Character _,
                    Number _,
                    Boolean _,
                    TemporalAccessor _,
                    TemporalAmount _,
                    UUID _,
                    Currency _ -> String.valueOf(value);
            case null, default ->
                throw new IllegalArgumentException(
                        (value == null ? "a null key" : "a " + value.getClass().getSimpleName())
                                + " can't be written as JSON; use records, collections, numbers and strings, and keys that have a text");
        };
    }

    /** Half of a surrogate pair is escaped too, since UTF-8 can't hold it. */
    private static void quote(String text, StringBuilder out) {
        out.append('"');
        for (int at = 0; at < text.length(); ) {
            int point = text.codePointAt(at);
            int simple = "\"\\\n\r\t".indexOf(point);
            if (simple >= 0) {
                out.append('\\').append("\"\\nrt".charAt(simple));
            } else if (point < ' ' || Character.getType(point) == Character.SURROGATE) {
                out.append("\\u").append(HexFormat.of().toHexDigits((char) point));
            } else {
                out.appendCodePoint(point);
            }
            at += Character.charCount(point);
        }
        out.append('"');
    }
}
