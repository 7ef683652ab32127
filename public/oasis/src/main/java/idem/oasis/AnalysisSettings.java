package idem.oasis;

import idem.oasis.reports.OrdReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What {@code analysis_settings.json} asks for, beside the numbers that {@link ShownOptions} takes from it.
 *
 * @param variants for a table of which a model has several, what ends the name of the one to take, such as {@code _p}
 */
record AnalysisSettings(String file, Map<String, String> variants, List<Request> requests) {
    /** The kinds of loss that can be reported: ground-up, insured, and net of reinsurance. */
    static final List<String> KINDS = List.of("gul", "il", "ri");

    /** These name the run, or shaped the tables when Oasis wrote them. */
    private static final String HARMLESS =
            "version|name|description|\\w+_tag|model_(name|supplier|version)_id|module_supplier_id"
                    + "|(lookup|correlation|data)_settings|rl_summaries";

    /**
     * The tables that are wanted for one summary set.
     *
     * @param grouped whether it has summaries by fields of the exposure, rather than one of everything
     */
    record Request(String kind, int setId, boolean grouped, Set<String> flags) {
        boolean wants(String pattern) {
            return flags.stream().anyMatch(flag -> flag.matches(pattern));
        }
    }

    /** Reads {@code json}. Any settings that Oasis {@code applied} choose the variants that it leaves open. */
    static AnalysisSettings read(String file, JsonObject json, JsonObject applied) {
        JsonObject model = json.object("model_settings");
        JsonObject appliedModel = applied.object("model_settings");
        Map<String, String> variants = Map.of(
                "events", variant(model, appliedModel, "event_set"),
                "occurrence", variant(model, appliedModel, "event_occurrence_id"),
                "footprint", variant(model, appliedModel, "footprint_set"),
                "vulnerability", variant(model, appliedModel, "vulnerability_set"));
        model.refuseOthers(HARMLESS);
        List<Request> requests = new ArrayList<>();
        for (String kind : KINDS) {
            List<JsonObject> summaries = json.objects(kind + "_summaries");
            if (json.flag(kind + "_output")) {
                if (summaries.isEmpty()) {
                    throw json.mustBe(kind + "_summaries", "given, since " + kind + "_output is true");
                }
                addRequests(kind, summaries, requests);
            }
        }
        json.refuseOthers(HARMLESS + "|number_of_samples|model_default_samples|gul_threshold");
        return new AnalysisSettings(file, variants, requests);
    }

    /** {@return whether a table is wanted for what only samples give, unlike the moments and the average loss} */
    boolean needsSamples() {
        return requests.stream().anyMatch(request -> request.wants("[ep]lt_(sample|quantile)|(ps)?ept_.*"));
    }

    /** {@return the name of the model's table of this kind that is to be used} */
    String variantOf(String table) {
        return table + variants.getOrDefault(table, "");
    }

    private static String variant(JsonObject model, JsonObject applied, String name) {
        String chosen = applied.text(name).isEmpty() ? model.text(name) : applied.text(name);
        if (!model.text(name).isEmpty() && !model.text(name).equals(chosen)) {
            throw model.mustBe(
                    name, chosen + ", as in " + ShownOptions.APPLIED_SETTINGS + "; remove the one that is out of date");
        }
        return chosen.isEmpty() ? "" : "_" + chosen;
    }

    private static void addRequests(String kind, List<JsonObject> summaries, List<Request> requests) {
        Set<Integer> ids = new HashSet<>();
        for (JsonObject summary : summaries) {
            int id = summary.integer("id", Integer.MAX_VALUE, 1);
            if (!ids.add(id)) {
                throw summary.mustBe("id", "unique");
            }
            JsonObject output = summary.object("ord_output");
            Set<String> flags = new TreeSet<>();
            for (String name : output.names()) {
                if (name.matches(OrdReport.FLAGS) && output.flag(name)) {
                    flags.add(name);
                }
            }
            output.refuseOthers("alct_confidence");
            requests.add(new Request(kind, id, summary.isSet("oed_fields"), flags));
            summary.refuseOthers("");
        }
    }
}
