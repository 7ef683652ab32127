package idem.cli.report;

import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A JSON object that prints on one line, in ASCII, with its members in the order put. */
public final class Json {
    private final Map<String, String> members = new LinkedHashMap<>();

    /** Adds or replaces a member: null, a boolean, a number, a {@code Json}, a collection or map of such, or anything else as its text. */
    public Json put(String name, @Nullable Object value) {
        members.put(name, quote(name) + ":" + encode(value));
        return this;
    }

    @Override
    public String toString() {
        return "{" + String.join(",", members.values()) + "}";
    }

    private static String encode(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case Number number when !Double.isFinite(number.doubleValue()) -> "null";
            case Boolean _, Number _, Json _ -> value.toString();
            case Collection<?> elements -> {
                StringJoiner array = new StringJoiner(",", "[", "]");
                elements.forEach(element -> array.add(encode(element)));
                yield array.toString();
            }
            case Map<?, ?> map -> {
                Json object = new Json();
                map.forEach((key, member) -> object.put(String.valueOf(key), member));
                yield object.toString();
            }
            default -> quote(value.toString());
        };
    }

    private static String quote(String text) {
        StringBuilder quoted = new StringBuilder("\"");
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c == '"' || c == '\\') {
                quoted.append('\\').append(c);
            } else if (c < ' ' || c > '~') {
                quoted.append("\\u").append(HexFormat.of().toHexDigits(c));
            } else {
                quoted.append(c);
            }
        }
        return quoted.append('"').toString();
    }
}
