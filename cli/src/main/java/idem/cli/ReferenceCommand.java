package idem.cli;

import idem.reference.Reference;
import idem.reference.RunAbortedException;
import idem.verifier.outcome.Outcome;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem reference}. */
@Command(name = "reference", description = "Run a program in this one process, which defines its right answer.")
final class ReferenceCommand extends Subcommand {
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
        return new Summary(program.name(), outcome, results, 0, seconds)
                .print(stderr(), json, out.folder().toString());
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
