package idem.oasis;

import idem.oasis.sampling.Sampling;
import idem.oasis.tables.Folder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a folder's files show of the options, by their keys in {@link Options}. A run of Oasis's leaves most of them. */
final class ShownOptions {
    /** Where Oasis stores the analysis settings, once it has added the model's defaults. */
    static final String APPLIED_SETTINGS = "output/analysis_settings.json";

    private static final String OF_A_RUN =
            "output/analysis_settings\\.json|log/(.*/)?(stderror\\.err|(gulmc|evepy|fmpy)_.*\\.log)";

    /** A value, and the file that shows it. */
    record Shown(double value, String file) {}

    private final Map<String, List<Shown>> byKey = new HashMap<>();
    private final List<String> ofARun = new ArrayList<>();

    /** Shows nothing. */
    ShownOptions() {}

    /** Reads what a run of Oasis's has left in a folder, if anything. */
    ShownOptions(Folder folder, List<String> files) {
        for (String file : files) {
            if (KernelScript.isOne(file, folder)) {
                ofARun.add(file);
                KernelScript.read(file, folder.bytes(file), this);
            } else if (file.matches("(?i)" + OF_A_RUN)) {
                ofARun.add(file);
            }
        }
        addAnalysis(APPLIED_SETTINGS, JsonObject.read(folder, APPLIED_SETTINGS));
    }

    void addAnalysis(String file, JsonObject analysis) {
        if (analysis.isSet("number_of_samples")) {
            add(Options.SAMPLES, analysis.integer("number_of_samples", Sampling.MAX_SAMPLES, 0), file);
        }
        if (analysis.isSet("gul_threshold")) {
            add(Options.THRESHOLD, analysis.number("gul_threshold", 0), file);
        }
    }

    void add(String key, double value, String file) {
        List<Shown> known = byKey.computeIfAbsent(key, _ -> new ArrayList<>());
        if (known.stream().noneMatch(other -> other.value() == value)) {
            known.add(new Shown(value, file));
        }
    }

    /** {@return the different values that are shown for a key} */
    List<Shown> of(String key) {
        return byKey.getOrDefault(key, List.of());
    }

    /** {@return a file by which the folder is known to be that of a run of Oasis's} */
    Optional<String> signOfARun() {
        return ofARun.reversed().stream().findFirst();
    }
}
