package idem.oasis;

import idem.api.InvalidInputException;
import idem.api.Wiring;
import idem.oasis.financial.Programme;
import idem.oasis.model.Footprint;
import idem.oasis.model.Hazard;
import idem.oasis.model.Items;
import idem.oasis.model.Losses;
import idem.oasis.model.Portfolio;
import idem.oasis.model.Timeline;
import idem.oasis.model.Vulnerabilities;
import idem.oasis.reports.Grouping;
import idem.oasis.reports.OrdReport;
import idem.oasis.reports.SummaryInfo;
import idem.oasis.reports.SummarySet;
import idem.oasis.sampling.Sampling;
import idem.oasis.tables.Folder;
import idem.oasis.tables.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A model and a portfolio as Oasis lays them out for a run. It gives the ORD tables that {@code analysis_settings.json}
 * asks for or, without that file, each item's ground-up losses.
 */
final class ModelRun {
    static final String PORTFOLIO = "input/";
    static final String RETURN_PERIODS = "return_period:i";

    private static final String SETTINGS = "analysis_settings.json";

    /** An event's random numbers are kept in one array. */
    private static final long MAX_RANDOM_NUMBERS = 2_000_000_000;

    private static final List<String> OPTIONS = List.of(
            Options.SAMPLES,
            Options.GENERATOR,
            Options.PERIL_RULE,
            Options.POLICY_RULE,
            Options.REINSURANCE_RULE,
            Options.FOLDING,
            Options.NO_CORRELATION,
            Options.YEARS);

    private final Wiring wiring;
    private final Folder folder;
    private final Options options;
    private final AnalysisSettings settings;
    private final boolean streamed;
    private final boolean isOfARun;
    private final String model;

    ModelRun(Wiring wiring, Folder folder) {
        this.wiring = wiring;
        this.folder = folder;
        ShownOptions shown = new ShownOptions(folder, wiring.input().files());
        isOfARun = shown.signOfARun().isPresent();
        options = new Options(wiring.input(), OPTIONS, shown);
        String file = Stream.of(SETTINGS, PORTFOLIO + SETTINGS, ShownOptions.APPLIED_SETTINGS)
                .filter(folder::hasFile)
                .findFirst()
                .orElse(PORTFOLIO + SETTINGS);
        streamed = !folder.hasFile(file);
        OtherSettings.refuseOtherAnalysis(folder, file);
        JsonObject analysis = JsonObject.read(folder, file);
        settings = AnalysisSettings.read(file, analysis, JsonObject.read(folder, ShownOptions.APPLIED_SETTINGS));
        shown.addAnalysis(file, analysis);
        if (!options.has(Options.SAMPLES) && analysis.isSet(OtherSettings.SAMPLES)) {
            shown.add(Options.SAMPLES, analysis.integer(OtherSettings.SAMPLES, Sampling.MAX_SAMPLES, 0), file);
        }
        if (!streamed && settings.requests().isEmpty()) {
            throw new InvalidInputException(
                    file, "asks for no results; set gul_output, il_output, ri_output or rl_output");
        }
        if (!streamed && !folder.hasFile(ShownOptions.APPLIED_SETTINGS)) {
            OtherSettings.refuseDefaults(folder, wiring.input().files(), analysis, options.has(Options.SAMPLES));
        }
        if (!options.has(Options.SAMPLES) && (settings.needsSamples() || isOfARun)) {
            throw new InvalidInputException(
                    file,
                    "does not say how many samples to draw; set number_of_samples there, or give --set samples=N");
        }
        String bins = folder.firstOf("static/damage_bin_dict", "model_data/damage_bin_dict", "model/damage_bin_dict");
        model = bins.substring(0, bins.indexOf('/') + 1);
    }

    static double[] returnPeriods(Rows rows) {
        List<Double> periods = new ArrayList<>();
        while (rows.next()) {
            periods.add(rows.number("return_period", Double.MAX_VALUE));
            if (periods.getLast() < 1) {
                throw rows.mustBe("return_period", "at least 1");
            }
        }
        return periods.stream().mapToDouble(Double::doubleValue).toArray();
    }

    void wire(String harmless) {
        Sampling sampling = options.sampling();
        boolean listsEvents = settings.eventIds().length > 0;
        long[] eventIds = listsEvents ? settings.eventIds() : Footprint.eventIds(folder, table("events"));
        Vulnerabilities vulnerabilities =
                new Vulnerabilities(folder, model, model + settings.variantOf("vulnerability"), true);
        Items items = Items.read(folder, PORTFOLIO, true, vulnerabilities::knows);
        requireInts(listsEvents ? settings.file() : table("events"), "event_id", eventIds);
        requireInts(PORTFOLIO + "items", "item_id", items.ids());
        Portfolio portfolio = Portfolio.read(folder, PORTFOLIO, items, vulnerabilities, true);
        long groups = Math.max(
                portfolio.damageStreams().groupIds().length,
                portfolio.hazardStreams().groupIds().length);
        if (groups * sampling.samples() > MAX_RANDOM_NUMBERS) {
            throw new InvalidInputException(
                    PORTFOLIO + "items",
                    "has " + groups + " groups, which allow at most " + MAX_RANDOM_NUMBERS / groups + " samples");
        }
        List<String> directories = programmeDirectories();
        List<Programme> programmes = directories.isEmpty()
                ? List.of()
                : Programme.policies(folder, PORTFOLIO, items, true, options.allocatesByGroundUp())
                        .withReinsurance(folder, directories.subList(1, directories.size()));
        List<SummarySet> sets = new ArrayList<>();
        List<SummaryInfo> descriptions = new ArrayList<>();
        for (AnalysisSettings.Request request : settings.requests()) {
            int stage = request.isOfReinsurance() ? programmes.size() : AnalysisSettings.KINDS.indexOf(request.kind());
            long[] ids = stage == 0 ? items.ids() : programmes.get(stage - 1).outputIds();
            Optional<Grouping> grouping = request.isGrouped()
                    ? Grouping.read(folder, PORTFOLIO, request.fields(), stage == 0, ids)
                    : Optional.empty();
            SummarySet set =
                    summarySet(request, stage, stage == 0 ? PORTFOLIO : directories.get(stage - 1), ids, grouping);
            sets.add(request.kind().equals("rl") ? set.ofCededLosses() : set);
            descriptions.add(grouping.map(found -> found.describe(set))
                    .orElseGet(() -> !request.isGrouped() && set.summaryIds().length == 1
                            ? SummaryInfo.ofAll(items.totalValue())
                            : SummaryInfo.none()));
        }
        requireOptions(portfolio, sampling.samples(), sets);
        List<OrdReport> reports = reports(eventIds, sampling.samples(), descriptions);
        List<Hazard> hazards =
                Footprint.read(folder, model + settings.variantOf("footprint"), eventIds, portfolio.cellIds());
        folder.refuseUnread(harmless + "|" + unwanted(directories.size()));
        options.report();

        int columns = Losses.FIRST_SAMPLE + sampling.samples();
        EventLoop loop = new EventLoop(
                wiring, new Analysis(portfolio, sampling, programmes, List.of(), sets, columns, streamed), hazards);
        for (int set = 0; set < sets.size(); set++) {
            loop.report(name(settings.requests().get(set)), set, reports.get(set));
        }
    }

    /** Refuses to take a default for an option that changes these losses, where Oasis may have taken another value. */
    private void requireOptions(Portfolio portfolio, int samples, List<SummarySet> sets) {
        List<String> decisive = new ArrayList<>();
        if (portfolio.mayExceedAValue()) {
            decisive.add(Options.PERIL_RULE);
        }
        if (samples > 0) {
            decisive.addAll(List.of(Options.GENERATOR, Options.FOLDING));
        }
        // Sharing a loss back among its items leaves their total as it is.
        if (sets.stream().anyMatch(set -> set.stage() > 1 || (set.stage() == 1 && set.summaryIds().length > 1))) {
            decisive.add(Options.POLICY_RULE);
        }
        if (sets.stream().anyMatch(set -> set.stage() > 2 || (set.stage() == 2 && set.summaryIds().length > 1))) {
            decisive.add(Options.REINSURANCE_RULE);
        }
        if (sets.stream().anyMatch(set -> set.stage() > 1)) {
            options.requireReinsuranceRule();
        }
        options.requireShown(decisive, samples);
        if (portfolio.mayExceedAValue() && !options.has(Options.PERIL_RULE)) {
            OtherSettings.refuseDefaultPerilRule(folder);
        }
    }

    /** Oasis copies some of a model's tables to the portfolio's folder for a run, and takes the variant out of their names. */
    private String table(String name) {
        return folder.firstOf(PORTFOLIO + name, model + settings.variantOf(name), PORTFOLIO + settings.variantOf(name));
    }

    /** {@return a pattern for the tables that the settings leave unused} */
    private String unwanted(int programmes) {
        // A run of Oasis's that amplified its losses has been refused, by its settings or its script.
        String unused = "events|occurrence" + (isOfARun ? "|lossfactors|amplifications" : "");
        String pattern = "(" + model + "|" + PORTFOLIO + ")(" + unused + ")(_\\w+)?";
        for (String table : List.of("footprint", "vulnerability")) {
            pattern += settings.variantOf(table).equals(table) ? "" : "|" + model + table + "(_\\w+)?";
        }
        pattern += programmes < 1 ? "|" + PORTFOLIO + "fm_\\w+" : "";
        return pattern + (programmes < 2 ? "|" + PORTFOLIO + "RI_\\d+/.*" : "");
    }

    private List<String> programmeDirectories() {
        List<String> kinds =
                settings.requests().stream().map(AnalysisSettings.Request::kind).toList();
        List<String> directories = new ArrayList<>();
        boolean isReinsured = kinds.contains("ri") || kinds.contains("rl");
        if (kinds.contains("il") || isReinsured) {
            directories.add(PORTFOLIO);
        }
        if (isReinsured) {
            directories.addAll(Reinsurance.directories(folder));
            if (directories.size() == 1) {
                throw new InvalidInputException(
                        settings.file(),
                        (kinds.contains("ri") ? "ri" : "rl") + "_output is true, but there is no " + PORTFOLIO
                                + "RI_1/");
            }
        }
        return directories;
    }

    private SummarySet summarySet(
            AnalysisSettings.Request request, int stage, String directory, long[] ids, Optional<Grouping> grouping) {
        String prefix = directory + (stage == 0 ? "gul" : "fm");
        String table = stage < 2
                ? prefix + "summaryxref"
                : request.kind().equals("rl")
                        ? directory + "rlsummaryxref"
                        : folder.firstOf(directory + "risummaryxref", prefix + "summaryxref");
        SummarySet set = folder.has(table) || (request.isGrouped() && grouping.isEmpty())
                ? SummarySet.read(folder, table, request.setId(), stage, ids)
                : grouping.map(groups -> groups.summarySet(stage)).orElseGet(() -> SummarySet.whole(stage, ids.length));
        return stage < 2 && request.wants("elt_sample") && folder.has(prefix + "_summary_map")
                ? set.withRisks(folder.openHeaded(prefix + "_summary_map", "loc_id"), ids)
                : set;
    }

    private List<OrdReport> reports(long[] eventIds, int samples, List<SummaryInfo> descriptions) {
        Timeline timeline = wanted("(plt|alt|ept|psept)_.*")
                ? Timeline.read(folder, table("occurrence"), eventIds, options.years(0), wanted("plt_.*"))
                : new Timeline(1, List.of());
        double[] quantiles = wanted(".*_quantile") ? quantiles() : new double[0];

        List<OrdReport> reports = new ArrayList<>();
        for (AnalysisSettings.Request request : settings.requests()) {
            boolean listed = request.wants("return_period_file") && request.wants("(ps)?ept_.*");

            reports.add(new OrdReport(
                    name(request) + "_",
                    request.flags(),
                    samples,
                    timeline,
                    listed
                            ? returnPeriods(folder.open(table("returnperiods"), "return_period", RETURN_PERIODS)
                                    .filled())
                            : new double[0],
                    quantiles,
                    descriptions.get(reports.size())));
        }
        return reports;
    }

    private boolean wanted(String flags) {
        return settings.requests().stream().anyMatch(request -> request.wants(flags));
    }

    private double[] quantiles() {
        List<Double> quantiles = new ArrayList<>();
        Rows rows = folder.open(table("quantile"), "quantile", "quantile:f").filled();
        while (rows.next()) {
            quantiles.add(rows.number("quantile", 1));
        }
        return quantiles.stream().mapToDouble(Double::doubleValue).toArray();
    }

    private static void requireInts(String table, String column, long[] ids) {
        for (long id : ids) {
            if (id != (int) id) {
                throw new InvalidInputException(
                        table, column + " " + id + " does not fit in the 32 bits of Oasis's results");
            }
        }
    }

    private static String name(AnalysisSettings.Request request) {
        return request.kind() + "_S" + request.setId();
    }
}
