package idem.engine.protocol;

import java.util.List;

/**
 * A result's place among those of the object that published it.
 *
 * @param earlier how many results it had published before
 * @param patterns those of that object's publishers, which no other object's results match. They may be many, so they are
 *     left out where the coordinator should have them already.
 */
public record Ordinal(long object, int earlier, List<String> patterns) {
    public Ordinal withoutPatterns() {
        return new Ordinal(object, earlier, List.of());
    }
}
