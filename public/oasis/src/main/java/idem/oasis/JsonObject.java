package idem.oasis;

import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import idem.api.InvalidInputException;
import idem.oasis.tables.Folder;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
        try (JsonReader reader = new JsonReader(new StringReader(new String(bytes, StandardCharsets.UTF_8)))) {
            reader.setStrictness(Strictness.STRICT);
            if (read(file, reader) instanceof JsonObject object && reader.peek() == JsonToken.END_DOCUMENT) {
                return object;
            }
            throw new InvalidInputException(file, "must hold one JSON object");
        } catch (IOException e) {
            String where = String.valueOf(e.getMessage()).replaceAll("(?s).*?( at line \\d+ column \\d+|$).*", "$1");
            throw new InvalidInputException(file, "is not valid JSON" + where);
        }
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

    private static Object read(String file, JsonReader reader) throws IOException {
        return switch (reader.peek()) {
            case BEGIN_OBJECT -> readObject(file, reader);
            case BEGIN_ARRAY -> readList(file, reader);
            case BOOLEAN -> reader.nextBoolean();
            case NUMBER -> reader.nextDouble();
            case NULL -> {
                reader.nextNull();
                yield false;
            }
            default -> reader.nextString();
        };
    }

    private static JsonObject readObject(String file, JsonReader reader) throws IOException {
        JsonObject object = new JsonObject(file, (reader.getPath() + ".").substring("$.".length()));
        reader.beginObject();
        while (reader.hasNext()) {
            String name = reader.nextName();
            if (reader.peek() == JsonToken.NULL) {
                reader.nextNull();
            } else if (object.members.put(name, read(file, reader)) != null) {
                throw object.mustBe(name, "given once");
            }
        }
        reader.endObject();
        return object;
    }

    private static List<Object> readList(String file, JsonReader reader) throws IOException {
        List<Object> list = new ArrayList<>();
        reader.beginArray();
        while (reader.hasNext()) {
            list.add(read(file, reader));
        }
        reader.endArray();
        return list;
    }
}
