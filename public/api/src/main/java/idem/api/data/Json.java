package idem.api.data;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.spi.RecordTypes;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON into records, and writes it from them. It works in the wiring, in objects and in tasks. {@code docs/json.md} lists the
 * types.
 *
 * {@snippet :
 * Terms terms = Json.read(wiring.input().file("terms.json"), Terms.class);
 * results.publish("summary.json", Json.write(summary));
 * }
 */
public final class Json {
    private Json() {}

    /**
     * {@return what a file holds} For a list at the top, give an array's class, such as {@code Terms[].class}.
     *
     * @throws InvalidInputException with the line, if it is not JSON or does not fit the type, or a record's constructor throws
     */
    public static <T> T read(InputFile file, Class<T> type) {
        return bind(JsonScanner.of(file), type, false);
    }

    /** {@return the same as {@link #read}, but passes over the members for which a record has no component} */
    public static <T> T readIgnoringOthers(InputFile file, Class<T> type) {
        return bind(JsonScanner.of(file), type, true);
    }

    /** {@return the same as {@link #read}, for a text such as a table's field} */
    public static <T> T parse(String text, Class<T> type) {
        return bind(new JsonScanner("a JSON text", text), type, false);
    }

    /**
     * {@return a value as one line of JSON}
     *
     * @throws IllegalArgumentException if it holds something that JSON can't, such as a NaN
     */
    public static String write(@Nullable Object value) {
        var text = new StringBuilder();
        JsonWriter.write(value, text, 0);
        return text.toString();
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // A primitive's class can't cast, and a box may be null.
    private static <T> T bind(JsonScanner in, Class<T> type, boolean ignoresOthers) {
        Object value = new JsonBinder(in, ignoresOthers).value(RecordTypes.of(type), "the value");
        in.requireEnd();
        return (T) value;
    }
}
