package idem.client;

import com.google.gson.JsonObject;
import java.time.Instant;

/**
 * A line that an object, or one of its tasks, has printed or logged.
 *
 * @param time by its node's clock
 * @param object the name of the object
 * @param isTask whether a task of that object wrote it
 * @param number the number of that task, or of the latest request that the object had begun
 * @param label the level and logger, or the stream; empty for {@code System.out}, and {@code idem} where lines were dropped
 * @param text the line, without its end
 */
public record LogLine(Instant time, String object, boolean isTask, long number, String label, String text) {
    static LogLine of(JsonObject line) {
        boolean isTask = line.has("task");
        return new LogLine(
                Instant.ofEpochMilli(line.get("time_ms").getAsLong()),
                Answers.text(line, "object"),
                isTask,
                line.get(isTask ? "task" : "request").getAsLong(),
                Answers.text(line, "label"),
                Answers.text(line, "text"));
    }
}
