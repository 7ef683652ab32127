package idem.engine.protocol;

import java.util.List;

/**
 * A result's place among those of the object that published it.
 *
 * @param patterns those of that object's publishers, which no other object's results match
 * @param earlier how many results it had published before
 */
public record Ordinal(List<String> patterns, int earlier) {}
