package idem.codecs;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/** Arrow, and so pandas, stores a period or a duration as a plain count of some unit, and says so only in a note in the footer. The year 2027 is 57 there. */
final class ArrowCounts {
    private static final int CONTINUATION = -1;

    private ArrowCounts() {}

    /** {@return the types of such columns, by their names} */
    static Map<String, String> in(Map<String, String> notes) {
        Map<String, String> types = new HashMap<>();
        String note = notes.get("ARROW:schema");
        if (note == null) {
            return types;
        }
        // The message follows its length, which newer writers put behind a mark.
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(note));
        bytes.position(bytes.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
        var schema = (Schema) Message.getRootAsMessage(bytes.slice()).header(new Schema());
        for (int at = 0; at < schema.fieldsLength(); at++) {
            add(schema.fields(at), schema.fields(at).name(), 0, types);
        }
        return types;
    }

    /** It names members as {@link SchemaTree} does, to which a list's element and a map's entry add nothing. */
    private static void add(Field field, String name, int levels, Map<String, String> types) {
        if (field.typeType() == Type.Duration) {
            types.put(name, "Arrow's duration");
        } else if (isPeriod(field)) {
            types.put(name, "pandas's period");
        }
        for (int at = 0; levels < SchemaTree.MOST_LEVELS && at < field.childrenLength(); at++) {
            Field child = field.children(at);
            String unnamed = child.childrenLength() == 0 ? "[]" : "";
            add(child, name + (field.typeType() == Type.Struct_ ? "." + child.name() : unnamed), levels + 1, types);
        }
    }

    private static boolean isPeriod(Field column) {
        return IntStream.range(0, column.customMetadataLength())
                .anyMatch(at -> "pandas.period".equals(column.customMetadata(at).value()));
    }
}
