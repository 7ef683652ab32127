package idem.cli.report;

import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A run's results, for people and for scripts.
 *
 * @param error why the run failed, or empty
 * @param remarks by name, for each result that is anything but saved and at hand
 */
public record ResultsReport(
        long run, String identity, String phase, String error, List<SavedResult> results, Map<String, String> remarks) {
    public static final String UNCONFIRMED = "unconfirmed";
    public static final String MISSING = "missing";
    public static final String UNREACHABLE = "unreachable";
    public static final String DISPUTED = "disputed";

    /** The phase of a run whose end no disk shows. */
    static final String END_UNKNOWN = "end unknown";

    public ResultsReport {
        if (RunState.disputesResults(error)) {
            remarks = new HashMap<>(remarks);
            for (SavedResult result : results) {
                remarks.putIfAbsent(result.name(), DISPUTED);
            }
        }
    }

    public String text() {
        String listing = results.stream()
                .map(result -> String.format(
                        Locale.ROOT,
                        "%s %,13d  %s%s%n",
                        result.sha256(),
                        result.size(),
                        Table.printable(result.name()),
                        remarks.containsKey(result.name()) ? "  (" + remarks.get(result.name()) + ")" : ""))
                .collect(Collectors.joining());
        String doubts = Stream.of(UNCONFIRMED, UNREACHABLE, MISSING, DISPUTED)
                .filter(remarks::containsValue)
                .map(remark -> count(remark) + " " + remark)
                .collect(Collectors.joining(", "));
        long names = results.stream().map(SavedResult::name).distinct().count();
        return listing + "run " + run + " (" + phase + ") has "
                + (doubts.isEmpty() ? "saved " + names : names + " results (" + doubts + ")");
    }

    public Json json() {
        return new Json()
                .put("run", run)
                .put("identity", identity)
                .put("phase", phase)
                .put("error", error)
                .put(
                        "results",
                        results.stream()
                                .map(result ->
                                        describe(result).put("state", remarks.getOrDefault(result.name(), "saved")))
                                .toList());
    }

    /**
     * Says why some results can't be had, if any can't.
     *
     * @param isUndecided whether a node that has not answered may yet have the unreachable ones
     * @param advice where missing ones were sought, and what to do
     */
    public Optional<String> shortfall(boolean isUndecided, String advice) {
        if (remarks.containsValue(DISPUTED) && !RunState.disputesResults(error)) {
            return Optional.of("the disks give two hashes for " + count(DISPUTED)
                    + " of the names, so those are left out; suspect a machine, and run the program again");
        }
        if (remarks.containsValue(UNREACHABLE) && isUndecided) {
            return Optional.of(count(UNREACHABLE) + " of the results can't be reached now, but a node has yet to say"
                    + " what its disk holds; try again, and see the nodes' logs if this lasts");
        }
        if (remarks.containsValue(UNREACHABLE)) {
            return Optional.of(count(UNREACHABLE) + " of the results have no intact copy on a live node; start the"
                    + " nodes that `idem status` shows as down, or run the program again");
        }
        return Optional.of(count(MISSING) + " of the results have no intact copy " + advice)
                .filter(_ -> remarks.containsValue(MISSING));
    }

    /** Says why these may be only some of the results of a run that is not going on. */
    public Optional<String> failure() {
        if (phase.equals(StatusReport.word(Phase.FAILED))) {
            return Optional.of("run " + run + " failed, so these may not be all of its results: " + error);
        }
        if (phase.equals(END_UNKNOWN)) {
            return Optional.of(
                    "these folders don't show that run " + run + " finished, so these may not be all of its results");
        }
        return Optional.of("run " + run + " was cancelled, so these may not be all of its results")
                .filter(_ -> phase.equals(StatusReport.word(Phase.CANCELLED)));
    }

    public static Json describe(SavedResult result) {
        return new Json().put("name", result.name()).put("bytes", result.size()).put("sha256", result.sha256());
    }

    private int count(String remark) {
        return Collections.frequency(remarks.values(), remark);
    }
}
