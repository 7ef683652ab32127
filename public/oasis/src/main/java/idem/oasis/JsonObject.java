package idem.oasis;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.data.Json;
import idem.oasis.tables.Folder;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An object in a JSON file. It remembers which members were asked for, so that none that matters is passed over. */
final class JsonObject {
    private final String file;
    private final String path;
    private final Map<String, Object> members = new LinkedHashMap<>();
    private final Set<String> asked = new HashSet<>();

    private JsonObject(String file, String path) {
        this.file = file;
        this.path = path;
    }

    private static JsonObject empty(String file) {
        return new JsonObject(file, "");
    }

    /** {@return the object in a file, or an empty one if there is no such file} */
    static JsonObject read(Folder folder, String file) {
        return folder.hasFile(file) ? parse(file, folder.bytes(file)) : empty(file);
    }

    private static JsonObject parse(String file, byte[] bytes) {
        // Only ASCII matters here, so a description in another encoding does no harm. Json itself reads UTF-16.
        boolean isUtf16 = bytes.length > 0 && (bytes[0] == (byte) 0xFF || bytes[0] == (byte) 0xFE);
        byte[] text = isUtf16 ? bytes : new String(bytes, StandardCharsets.UTF_8).getBytes(StandardCharsets.UTF_8);
        if (convert(file, "", Json.read(InputFile.of(file, text), Object.class)) instanceof JsonObject object) {
            return object;
        }
        throw new InvalidInputException(file, "must hold one JSON object");
    }

    boolean flag(String name) {
        return get(name, Boolean.class, false, "true or false");
    }

    String text(String name) {
        return get(name, String.class, "", "a string");
    }

    double number(String name, double byDefault) {
        double number = get(name, Double.class, byDefault, "a number");
        if (number < 0) {
            throw mustBe(name, "at least 0");
        }
        return number;
    }

    int integer(String name, int max, int byDefault) {
        double number = number(name, byDefault);
        if (number > max || number != Math.rint(number)) {
            throw mustBe(name, "a whole number of at most " + max);
        }
        return (int) number;
    }

    JsonObject object(String name) {
        return get(name, JsonObject.class, empty(file), "an object");
    }

    List<JsonObject> objects(String name) {
        List<JsonObject> objects = new ArrayList<>();
        for (Object element : get(name, List.class, List.of(), "a list")) {
            if (!(element instanceof JsonObject object)) {
                throw mustBe(name, "a list of objects");
            }
            objects.add(object);
        }
        return objects;
    }

    /** {@return a list of whole numbers from 0 to {@code max}} */
    List<Integer> integers(String name, int max) {
        List<Integer> numbers = new ArrayList<>();
        for (Object element : get(name, List.class, List.of(), "a list")) {
            if (!(element instanceof Double number && number >= 0 && number <= max && number == Math.rint(number))) {
                throw mustBe(name, "a list of whole numbers of at most " + max);
            }
            numbers.add(number.intValue());
        }
        return numbers;
    }

    /** {@return a list of strings, for which a single one may stand} */
    List<String> texts(String name) {
        if (isText(name)) {
            return text(name).isEmpty() ? List.of() : List.of(text(name));
        }
        List<String> texts = new ArrayList<>();
        for (Object element : isSet(name) ? get(name, List.class, List.of(), "a list") : List.of()) {
            if (!(element instanceof String text)) {
                throw mustBe(name, "a list of strings");
            }
            texts.add(text);
        }
        return texts;
    }

    boolean isObject(String name) {
        return members.get(name) instanceof JsonObject;
    }

    boolean isText(String name) {
        return members.get(name) instanceof String;
    }

    boolean isZero(String name) {
        return members.get(name) instanceof Double number && number == 0;
    }

    List<String> names() {
        return List.copyOf(members.keySet());
    }

    /** {@return whether a member is there, and is neither null, false nor empty} */
    boolean isSet(String name) {
        asked.add(name);
        return switch (members.getOrDefault(name, false)) {
            case Boolean flag -> flag;
            case List<?> list -> !list.isEmpty();
            case JsonObject object -> !object.members.isEmpty();
            default -> true;
        };
    }

    /** Refuses every member that is set and was not asked for, unless its name matches the pattern {@code harmless}. */
    void refuseOthers(String harmless) {
        for (String name : names()) {
            if (!asked.contains(name) && isSet(name) && !name.matches(harmless)) {
                throw new InvalidInputException(
                        file, path + name + " is a setting that this program does not apply; remove it to go without");
            }
        }
    }

    InvalidInputException mustBe(String name, String rule) {
        return new InvalidInputException(file, path + name + " must be " + rule);
    }

    private <T> T get(String name, Class<T> type, T byDefault, String rule) {
        asked.add(name);
        Object value = members.getOrDefault(name, byDefault);
        if (!type.isInstance(value)) {
            throw mustBe(name, rule);
        }
        return type.cast(value);
    }

    /** Leaves out the members that are null. */
    private static Object convert(String file, String path, @Nullable Object value) {
        return switch (value) {
            case null -> false;
            case BigDecimal number when Double.isFinite(number.doubleValue()) -> number.doubleValue();
            case List<?> elements -> {
                List<Object> list = new ArrayList<>();
                for (Object element : elements) {
                    list.add(convert(file, path + "[" + list.size() + "]", element));
                }
                yield list;
            }
            case Map<?, ?> members -> {
                JsonObject object = new JsonObject(file, path.isEmpty() ? "" : path + ".");
                for (Map.Entry<?, ?> member : members.entrySet()) {
                    if (member.getValue() != null) {
                        String name = String.valueOf(member.getKey());
                        object.members.put(name, convert(file, object.path + name, member.getValue()));
                    }
                }
                yield object;
            }
            default -> value;
        };
    }
}
