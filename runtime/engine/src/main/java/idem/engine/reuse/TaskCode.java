package idem.engine.reuse;

import java.util.Set;
import java.util.SortedMap;

/**
 * The code that a task may run.
 *
 * @param sha256 of the function's name and all the parts
 * @param parts the SHA-256 of each method and each class's layout, by a name such as {@code a.Sampler.draw(I)D} or {@code a.Sampler}
 * @param instantiated the binary names of the classes whose instances it allows for
 */
record TaskCode(String function, byte[] sha256, SortedMap<String, byte[]> parts, Set<String> instantiated) {
    /** Stands for it in catalogues, where a collision costs only time. */
    long brief() {
        return Hashing.prefixOf(sha256);
    }
}
