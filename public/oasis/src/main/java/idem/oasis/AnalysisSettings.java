package idem.oasis;

import idem.oasis.reports.OrdReport;
import idem.oasis.sampling.Sampling;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What {@code analysis_settings.json} asks for.
 *
 * @param variants for a table of which a model has several, what ends the name of the one to take, such as {@code _p}
 */
record AnalysisSettings(
        String file, int samples, double threshold, Map<String, String> variants, List<Request> requests) {
    /** The kinds of loss that can be reported: ground-up, insured, and net of reinsurance. */
    static final List<String> KINDS = List.of("gul", "il", "ri");

    /** These name the run, or shaped the tables when Oasis wrote them. */
    private static final String HARMLESS = "version|\\w+_tag|model_(name|supplier|version)_id|module_supplier_id"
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

    static AnalysisSettings read(String file, JsonObject json) {
        JsonObject model = json.object("model_settings");
        Map<String, String> variants = Map.of(
                "events", variant(model, "event_set"),
                "occurrence", variant(model, "event_occurrence_id"),
                "footprint", variant(model, "footprint_set"),
                "vulnerability", variant(model, "vulnerability_set"));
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
        int byDefault = json.integer("model_default_samples", Sampling.MAX_SAMPLES, 0);
        int samples = json.integer("number_of_samples", Sampling.MAX_SAMPLES, byDefault);
        double threshold = json.number("gul_threshold", 0);
        json.refuseOthers(HARMLESS);
        return new AnalysisSettings(file, samples, threshold, variants, requests);
    }

    /** {@return the name of the model's table of this kind that is to be used} */
    String variantOf(String table) {
        return table + variants.getOrDefault(table, "");
    }

    private static String variant(JsonObject model, String name) {
        return model.text(name).isEmpty() ? "" : "_" + model.text(name);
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
