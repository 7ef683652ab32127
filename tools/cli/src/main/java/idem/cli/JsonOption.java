package idem.cli;

import idem.cli.report.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, for a command that ends with a summary. */
final class JsonOption {
    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    @Option(names = "--json", description = "End with one line of JSON.")
    private boolean wanted;

    /** Prints the summary in the form that was asked for. */
    void print(String text, Json json) {
        command.commandLine().getOut().println(wanted ? json.toString() : text);
    }
}
