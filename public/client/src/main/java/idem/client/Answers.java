package idem.client;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;

/** Reads members of the commands' JSON. */
final class Answers {
    private Answers() {}

    static String text(JsonObject answer, String name) {
        return answer.get(name).getAsString();
    }

    static List<JsonObject> objects(JsonObject answer, String name) {
        return answer.getAsJsonArray(name).asList().stream()
                .map(JsonElement::getAsJsonObject)
                .toList();
    }
}
