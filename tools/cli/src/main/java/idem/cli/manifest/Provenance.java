package idem.cli.manifest;

import java.util.Map;
import java.util.TreeMap;

/**
 * What a run was made from.
 *
 * @param jarSha256 of the jar as given; for a bundled example, of no bytes
 * @param codeSha256 of the classes that passed the check
 * @param inputs the SHA-256 of each input file, by its name
 */
public record Provenance(String name, String jarSha256, String codeSha256, String jdk, Map<String, String> inputs) {
    public Provenance {
        inputs = new TreeMap<>(inputs);
    }
}
