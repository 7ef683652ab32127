package idem.cli.command;

import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that writes to the streams that its command line was given. */
public abstract class Subcommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    public final PrintWriter stdout() {
        return command.commandLine().getOut();
    }

    /** Returns the value that an option was given, even in a mixin. */
    protected final <T> T given(String option, T otherwise) {
        return command.commandLine().getParseResult().matchedOptionValue(option, otherwise);
    }

    public final PrintWriter stderr() {
        return command.commandLine().getErr();
    }
}
