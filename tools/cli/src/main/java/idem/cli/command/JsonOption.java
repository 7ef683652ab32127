package idem.cli.command;

import idem.cli.report.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, for a command that ends with a summary. */
public final class JsonOption {
    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    @Option(names = "--json", description = "End with one line of JSON.")
    private boolean wanted;

    private final Map<String, Object> added = new LinkedHashMap<>();
    private String remarks = "";

    /** Adds a fact to the summary that is printed later: as a field of the JSON, or at the end of the text's first line. */
    public void add(String name, Object value, String remark) {
        added.put(name, value);
        remarks += " [" + remark + "]";
    }

    public boolean isWanted() {
        return wanted;
    }

    /** Has the JSON name this run, also if it is that of an error. */
    public void nameRun(long run, String identity) {
        added.put("run", run);
        added.put("identity", identity);
    }

    /** Has the JSON say how the run ended, which tells a run's failure from the command's own. */
    public void namePhase(String phase) {
        added.put("phase", phase);
    }

    /** Has the JSON list the results that are in {@code --out}. */
    public void nameFiles(List<String> results) {
        added.put("files", results);
    }

    /** Says whether a command line asks for JSON, also if it can't be parsed. */
    static boolean isAmong(List<String> arguments) {
        return arguments.stream().takeWhile(word -> !word.equals("--")).anyMatch("--json"::equals);
    }

    /** Returns the JSON of a command's error, with what the command had added to its summary by then. */
    static Json withAdded(Json error, CommandSpec failed) {
        for (CommandSpec mixin : failed.mixins().values()) {
            if (mixin.userObject() instanceof JsonOption option) {
                option.added.forEach(error::put);
            }
        }
        return error;
    }

    /** Prints the summary in the form that was asked for. */
    public void print(String text, Json json) {
        added.forEach(json::put);
        command.commandLine()
                .getOut()
                .println(wanted ? json.toString() : text.replaceFirst("(?m)$", Matcher.quoteReplacement(remarks)));
    }
}
