package idem.codecs;

import idem.api.data.Json;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/** Arrow, pandas and Spark store a period or a duration as a plain count of some unit, and say so only in a note in the footer. The year 2027 is 57 there. */
final class NotedCounts {
    private static final int CONTINUATION = -1;
    private static final String PANDAS_COUNTS = "period|timedelta64|duration";

    private final Map<String, String> types = new HashMap<>();

    private NotedCounts() {}

    /** {@return the types of such columns, by their names} The note of pandas may be stale, so it counts only without that of Arrow. */
    static Map<String, String> in(Map<String, String> notes) {
        var counts = new NotedCounts();
        String arrow = notes.get("ARROW:schema");
        if (arrow != null) {
            counts.addOfArrow(arrow);
        } else {
            counts.addOfSpark(parsedIfItHas("interval", notes.get(LegacyCalendar.SPARKS_SCHEMA)), "");
            counts.addOfPandas(parsedIfItHas(PANDAS_COUNTS, notes.get("pandas")));
        }
        return counts.types;
    }

    /** A note that has no such type is left unread, so that no oddity in it can refuse a file. */
    private static Object parsedIfItHas(String type, @Nullable String note) {
        return note != null
                        && Pattern.compile("\"(?:" + type + ")[ \\[]")
                                .matcher(note)
                                .find()
                ? Json.parse(note, Object.class)
                : Map.of();
    }

    private void addOfPandas(Object note) {
        for (Object column : listIn(note, "columns")) {
            if (memberOf(column, "numpy_type") instanceof String type
                    && type.matches("(?:" + PANDAS_COUNTS + ")\\[.*")) {
                types.put(String.valueOf(memberOf(column, "field_name")), "pandas's " + type);
            }
        }
    }

    private void addOfSpark(@Nullable Object type, String name) {
        if (type instanceof String text && text.startsWith("interval ")) {
            types.put(name, "Spark's " + text);
        } else if (type instanceof Map<?, ?> group) {
            for (Object member : listIn(group, "fields")) {
                addOfSpark(memberOf(member, "type"), (name.isEmpty() ? "" : name + ".") + memberOf(member, "name"));
            }
            addOfSpark(group.get("elementType"), name + (group.get("elementType") instanceof String ? "[]" : ""));
            addOfSpark(group.get("keyType"), name + ".key");
            addOfSpark(group.get("valueType"), name + ".value");
        }
    }

    private static @Nullable Object memberOf(Object json, String name) {
        return json instanceof Map<?, ?> members ? members.get(name) : null;
    }

    private static List<?> listIn(Object json, String name) {
        return memberOf(json, name) instanceof List<?> list ? list : List.of();
    }

    private void addOfArrow(String note) {
        // The message follows its length, which newer writers put behind a mark.
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(note));
        bytes.position(bytes.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
        var schema = (Schema) Message.getRootAsMessage(bytes.slice()).header(new Schema());
        for (int at = 0; at < schema.fieldsLength(); at++) {
            add(schema.fields(at), schema.fields(at).name(), 0);
        }
    }

    /** It names members as {@link SchemaTree} does, to which a list's element and a map's entry add nothing. */
    private void add(Field field, String name, int levels) {
        if (field.typeType() == Type.Duration) {
            types.put(name, "Arrow's duration");
        } else if (isPeriod(field)) {
            types.put(name, "pandas's period");
        } else if (field.typeType() == Type.Int && ((Int) field.type(new Int())).bitWidth() > Long.SIZE) {
            // It is stored as bare bytes, which would pass for text.
            types.put(name, "Polars's integer of 128 bits");
        }
        for (int at = 0; levels < SchemaTree.MOST_LEVELS && at < field.childrenLength(); at++) {
            Field child = field.children(at);
            String unnamed = child.childrenLength() == 0 ? "[]" : "";
            add(child, name + (field.typeType() == Type.Struct_ ? "." + child.name() : unnamed), levels + 1);
        }
    }

    private static boolean isPeriod(Field column) {
        return IntStream.range(0, column.customMetadataLength())
                .anyMatch(at -> "pandas.period".equals(column.customMetadata(at).value()));
    }
}
