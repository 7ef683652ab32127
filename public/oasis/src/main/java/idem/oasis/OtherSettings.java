package idem.oasis;

import idem.api.InvalidInputException;
import idem.oasis.tables.Folder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Refuses what Oasis would take from its own configuration or from the model's, and this program does not. */
final class OtherSettings {
    private static final String COMMAND_LINE = "oasislmf.json";
    private static final String MODEL = "model_settings.json";
    private static final String SAMPLES = "model_default_samples";

    /** Those of Oasis's own options that change the losses. */
    private static final String LOSS_OPTIONS =
            ".*(alloc_rule|random_generator|effective_damageability|peril_filter).*|model_custom_gulcalc|dynamic_footprint";

    /** The settings of a model that choose among its tables. Oasis hands the others only to a model's own code. */
    private static final String VARIANTS = "(event|footprint|vulnerability)_set|event_occurrence_id";

    private OtherSettings() {}

    static void refuseOptions(Folder folder, List<String> files) {
        for (String file : ofModels(folder, files)) {
            refuseOptions(file, withDefaults(JsonObject.read(folder, file).object("computation_settings")));
        }
        JsonObject options = JsonObject.read(folder, COMMAND_LINE);
        refuseOptions(
                COMMAND_LINE, options.names().stream().filter(options::isSet).toList());
    }

    /**
     * Refuses the model's defaults that {@code analysis} does not override. They are not applied, since Oasis applies them only if
     * its command line names their file.
     */
    static void refuseDefaults(Folder folder, List<String> files, JsonObject analysis) {
        for (String file : ofModels(folder, files)) {
            JsonObject model = JsonObject.read(folder, file);
            for (String name : withDefaults(model.object("model_settings"))) {
                if (name.matches(VARIANTS) && !analysis.object("model_settings").isSet(name)) {
                    throw notRead(file, name, "set it under model_settings in the analysis settings");
                }
            }
            if (model.isSet(SAMPLES) && !analysis.isSet(SAMPLES) && !analysis.isSet("number_of_samples")) {
                throw notRead(file, SAMPLES, "set number_of_samples in the analysis settings");
            }
        }
    }

    private static List<String> ofModels(Folder folder, List<String> files) {
        String named = nameOf(JsonObject.read(folder, COMMAND_LINE).text("model_settings_json"));
        return files.stream()
                .filter(file -> nameOf(file).equals(MODEL) || nameOf(file).equals(named))
                .toList();
    }

    private static void refuseOptions(String file, List<String> names) {
        for (String name : names) {
            if (name.matches(LOSS_OPTIONS)) {
                throw notRead(
                        file, name, "move it to settings.csv if docs/oasis.md lists it, or remove it to go without");
            }
        }
    }

    /** A setting is a value, or an object with a {@code default}, which may also stand in a list of parameters. */
    private static List<String> withDefaults(JsonObject settings) {
        List<String> names = new ArrayList<>();
        for (String name : settings.names()) {
            if (name.endsWith("_parameters")) {
                settings.objects(name).stream()
                        .filter(parameter -> parameter.isSet("default"))
                        .forEach(parameter -> names.add(parameter.text("name")));
            } else if (settings.isObject(name) ? settings.object(name).isSet("default") : settings.isSet(name)) {
                names.add(name);
            }
        }
        return names;
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1).toLowerCase(Locale.ROOT);
    }

    private static InvalidInputException notRead(String file, String name, String remedy) {
        return new InvalidInputException(file, name + " is not read from this file; " + remedy);
    }
}
