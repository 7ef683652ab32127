package idem.bench.jobs;

import idem.cluster.transport.Sha256;
import idem.workloads.Expected;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a run must give.
 *
 * @param hashes each result's SHA-256 by its name, or null if only {@code sha256} is known
 * @param sha256 of all results, joined in the order of their names
 * @param requests how many are served by {@code countedMethods}, in all
 * @param receipt null unless the answer is the reference's
 */
public record Answer(
        @Nullable Map<String, String> hashes,
        int results,
        String sha256,
        List<String> countedMethods,
        long requests,
        @Nullable String receipt) {

    public static Answer of(
            Map<String, byte[]> results, List<String> countedMethods, long requests, @Nullable String receipt) {
        Map<String, String> hashes = new TreeMap<>();
        results.forEach((name, bytes) -> hashes.put(name, Sha256.of(bytes)));
        return new Answer(hashes, results.size(), Expected.sha256Of(results), countedMethods, requests, receipt);
    }

    /** Says whether one result is known to be wrong, or not to belong. */
    public boolean rulesOut(String name, String hash) {
        return hashes != null && !hash.equals(hashes.get(name));
    }

    /** Says how the results of a finished run differ from this answer, if they do. */
    public Optional<String> difference(Map<String, byte[]> all) {
        if (all.size() != results) {
            return Optional.of("there are " + all.size() + " results, and there should be " + results);
        }
        for (Map.Entry<String, byte[]> result : new TreeMap<>(all).entrySet()) {
            if (rulesOut(result.getKey(), Sha256.of(result.getValue()))) {
                return Optional.of(result.getKey() + " is the first result that is wrong");
            }
        }
        String joined = Expected.sha256Of(all);
        return joined.equals(sha256)
                ? Optional.empty()
                : Optional.of("the results hash to " + joined + ", and should hash to " + sha256);
    }
}
