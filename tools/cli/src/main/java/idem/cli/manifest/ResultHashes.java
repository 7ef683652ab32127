package idem.cli.manifest;

import idem.cluster.transport.Sha256;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Hashes results as the reference writes their pieces. Calls must not overlap. */
public final class ResultHashes {
    private final Map<String, MessageDigest> unfinished = new HashMap<>();
    private final SortedMap<String, String> byName = new TreeMap<>();

    public void add(String name, byte[] piece, boolean isLast) {
        MessageDigest digest = unfinished.computeIfAbsent(name, _ -> Sha256.digest());
        digest.update(piece);
        if (isLast) {
            unfinished.remove(name);
            byName.put(name, Sha256.of(digest));
        }
    }

    /** Returns a view of the hashes of those that are whole. */
    public SortedMap<String, String> byName() {
        return Collections.unmodifiableSortedMap(byName);
    }
}
