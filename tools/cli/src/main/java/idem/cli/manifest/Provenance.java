package idem.cli.manifest;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a run was made from.
 *
 * @param jarSha256 of the jar as given; for a bundled example, of no bytes
 * @param codeSha256 of the classes that passed the check
 * @param build the line of {@code idem --version}, or empty if the manifest is too old to have it
 * @param inputs the SHA-256 of each input file, by its name
 * @param settings those of {@code --set}, each as {@code KEY=VALUE}, which are part of the file {@code settings.csv} among the inputs
 * @param entry the class that {@code --program} chose, or empty
 */
public record Provenance(
        String name,
        String jarSha256,
        String codeSha256,
        String jdk,
        String build,
        Map<String, String> inputs,
        List<String> settings,
        String entry) {
    public Provenance {
        inputs = new TreeMap<>(inputs);
    }

    public String nameOfBuild() {
        return build.isEmpty() ? "an earlier build of Idem" : build;
    }
}
