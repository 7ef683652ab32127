package idem.cli;

import idem.reference.Reference;
import idem.reference.RunAbortedException;
import idem.verifier.outcome.Outcome;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code idem reference}. */
@Command(name = "reference", description = "Run a program in this one process, which defines its right answer.")
final class ReferenceCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Mixin
    private OutOption out = new OutOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Option(
            names = "--perturb",
            paramLabel = "SEED",
            description = "Delay objects at random, which must change nothing.")
    private @Nullable Long perturbation;

    private int results;

    @Override
    public Integer call() {
        long startNs = System.nanoTime();
        Outcome outcome = run(new Reference(program.check()));
        double seconds = (System.nanoTime() - startNs) / 1e9;
        outcome.report().forEach(command.commandLine().getErr()::println);
        json.print(
                String.format(
                        Locale.ROOT,
                        "%s %s (results in %s: %,d, objects: %,d, requests: %,d, %.2f s)%nreceipt %s",
                        program.name(),
                        outcome.succeeded() ? "is done" : "failed",
                        out.folder(),
                        results,
                        outcome.objects(),
                        outcome.requests(),
                        seconds,
                        outcome.receipt()),
                new Json()
                        .put("succeeded", outcome.succeeded())
                        .put("seconds", seconds)
                        .put("objects", outcome.objects())
                        .put("requests", outcome.requests())
                        .put("requests_by_method", outcome.requestsByMethod())
                        .put("results", results)
                        .put("recoveries", 0)
                        .put("receipt", outcome.receipt())
                        .put("report", outcome.report()));
        return outcome.succeeded() ? ExitCode.DONE : ExitCode.RUN_FAILED;
    }

    private Outcome run(Reference reference) {
        out.prepare();
        try {
            return (perturbation == null ? reference : reference.perturbed(perturbation)).run((name, content) -> {
                out.write(name, content);
                results++;
            });
        } catch (RunAbortedException e) {
            throw CommandException.runFailed(String.valueOf(e.getMessage()));
        }
    }
}
