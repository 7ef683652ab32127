package idem.oasis;

import idem.oasis.reports.OrdReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * What {@code analysis_settings.json} asks for, beside the numbers that {@link ShownOptions} takes from it.
 *
 * @param variants for a table of which a model has several, what ends the name of the one to take, such as {@code _p}
 * @param eventIds those to run in place of the model's set, in ascending order, or none
 */
record AnalysisSettings(String file, Map<String, String> variants, long[] eventIds, List<Request> requests) {
    /** The kinds of loss that can be reported: ground-up, insured, net of reinsurance, and ceded to it. */
    static final List<String> KINDS = List.of("gul", "il", "ri", "rl");

    private static final int MOST_EVENTS = 50_000_000;

    /** These name the run, or shaped the tables when Oasis wrote them. */
    private static final String HARMLESS =
            "version|name|description|\\w+_tag|model_(name|supplier|version)_id|module_supplier_id"
                    + "|(lookup|correlation|data)_settings";

    /**
     * The tables that are wanted for one summary set.
     *
     * @param fields those of the exposure by which it has summaries, or none if it has one of everything
     */
    record Request(String kind, int setId, List<String> fields, Set<String> flags) {
        boolean isGrouped() {
            return !fields.isEmpty();
        }

        boolean isOfReinsurance() {
            return kind.startsWith("r");
        }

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
        long[] eventIds = eventIds(json);
        json.refuseOthers(HARMLESS + "|number_of_samples|model_default_samples|gul_threshold");
        return new AnalysisSettings(file, variants, eventIds, requests);
    }

    /** {@return whether a table is wanted for what only samples give, unlike the moments and the average loss} */
    boolean needsSamples() {
        return requests.stream().anyMatch(request -> request.wants("[ep]lt_(sample|quantile)|(ps)?ept_.*"));
    }

    /** {@return the name of the model's table of this kind that is to be used} */
    String variantOf(String table) {
        return table + variants.getOrDefault(table, "");
    }

    private static long[] eventIds(JsonObject json) {
        LongStream.Builder ids = LongStream.builder();
        json.integers("event_ids", Integer.MAX_VALUE).forEach(ids::add);
        long count = 0;
        for (String range : json.text("event_ranges").isBlank()
                ? new String[0]
                : json.text("event_ranges").split(",", -1)) {
            String[] ends = range.split("-", -1);
            boolean isRange = range.matches("\\s*\\d{1,10}\\s*(-\\s*\\d{1,10}\\s*)?");
            long first = isRange ? Long.parseLong(ends[0].strip()) : 0;
            long last = isRange ? Long.parseLong(ends[ends.length - 1].strip()) : -1;
            count += last - first + 1;
            if (last < first || count > MOST_EVENTS) {
                throw json.mustBe("event_ranges", "such as 1-5,10,89-100, with at most " + MOST_EVENTS + " events");
            }
            LongStream.rangeClosed(first, last).forEach(ids::add);
        }
        return ids.build().sorted().distinct().toArray();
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
            requests.add(new Request(kind, id, summary.texts("oed_fields"), flags));
            summary.refuseOthers("");
        }
    }
}
