package idem.cli.program;

import idem.cli.command.JsonOption;
import idem.cli.command.Subcommand;
import idem.cli.manifest.Account;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.ManifestOption;
import idem.cli.manifest.ResultHashes;
import idem.cli.results.OutOption;
import idem.cli.runs.LogPrinter;
import idem.cli.submit.Summary;
import idem.reference.Reference;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem reference}. */
@Command(name = "reference", description = "Run a program in this one process, which defines its right answer.")
public final class ReferenceCommand extends Subcommand {
    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Mixin
    private OutOption out = new OutOption();

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Mixin
    private FastOption fast = new FastOption();

    @Option(
            names = "--perturb",
            paramLabel = "SEED",
            description = "Delay objects at random, which must change nothing.")
    private @Nullable Long perturbation;

    private final ResultHashes hashes = new ResultHashes();

    @Override
    public Integer call() throws IOException {
        long startNs = System.nanoTime();
        Candidate candidate = Candidate.of(program);
        var log = new LogPrinter(stderr(), false);
        Outcome outcome;
        try {
            outcome = run(new Reference(candidate.program()).logging(log::addNow));
        } finally {
            log.finish();
            out.dropUnfinished();
        }
        double seconds = (System.nanoTime() - startNs) / 1e9;
        out.finish();
        manifest.save(() -> new Manifest(null, candidate.provenance(), hashes.byName(), Account.of(outcome)));
        fast.reportIn(json);
        return new Summary(program.name(), outcome, hashes.byName().size(), 0, OptionalDouble.of(seconds))
                .print(stderr(), json, out.describe());
    }

    private Outcome run(Reference reference) {
        manifest.prepare(out, program);
        return ReferenceProgress.run(
                perturbation == null ? reference : reference.perturbed(perturbation),
                (name, piece, isLast) -> {
                    out.write(name, piece, isLast);
                    hashes.add(name, piece, isLast);
                },
                0,
                stderr());
    }
}
