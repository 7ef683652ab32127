package idem.testkit.junit;

import idem.verifier.outcome.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * What a program gave, on the reference and under every schedule.
 *
 * @param results by name, in sorted order
 */
public record Answer(Map<String, byte[]> results, Outcome outcome) {
    /** Returns a result as UTF-8 text, or fails the test if there is none of that name. */
    public String text(String name) {
        byte[] content = results.get(name);
        if (content == null) {
            throw new AssertionError("nothing was published as " + name + "; the results are " + results.keySet());
        }
        return new String(content, StandardCharsets.UTF_8);
    }
}
