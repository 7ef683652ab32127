package idem.engine.protocol;

import idem.engine.run.Fingerprints;
import idem.engine.run.SavedResult;
import java.util.List;

/**
 * Sums up some results, in any order, so that those which objects published can be compared with those that were saved.
 *
 * @param digest a sum over the results, of 64 bits of the SHA-256 of each one's name and bytes
 */
public record Publications(long count, long digest) {
    public static final Publications NONE = new Publications(0, 0);

    public static Publications of(String name, String contentSha256) {
        return new Publications(1, Fingerprints.of(contentSha256 + name));
    }

    public static Publications of(List<SavedResult> saved) {
        return saved.stream().map(result -> of(result.name(), result.sha256())).reduce(NONE, Publications::plus);
    }

    public Publications plus(Publications other) {
        return new Publications(count + other.count, digest + other.digest);
    }
}
