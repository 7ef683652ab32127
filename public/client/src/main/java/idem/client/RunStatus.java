package idem.client;

import com.google.gson.JsonObject;
import java.util.Locale;

/**
 * Where a run stood when the cluster was asked.
 *
 * @param number the number by which the commands list it
 * @param identity the name that is this run's for good
 * @param name the name that it was given, or else its program's
 * @param key empty if it has none
 * @param phase how far it has got
 * @param results how many it has saved
 * @param error why it failed, or empty
 */
public record RunStatus(long number, String identity, String name, String key, Phase phase, int results, String error) {
    /** How far a run has got. One whose objects halted has {@code FAILED}. */
    public enum Phase {
        QUEUED,
        RUNNING,
        FINISHED,
        FAILED,
        CANCELLED
    }

    static RunStatus of(JsonObject run) {
        return new RunStatus(
                run.get("run").getAsLong(),
                Answers.text(run, "identity"),
                Answers.text(run, "name"),
                Answers.text(run, "key"),
                Phase.valueOf(Answers.text(run, "phase").toUpperCase(Locale.ROOT)),
                run.get("results").getAsInt(),
                Answers.text(run, "error"));
    }
}
