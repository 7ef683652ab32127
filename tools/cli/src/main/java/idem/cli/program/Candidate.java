package idem.cli.program;

import static java.util.Objects.requireNonNull;

import idem.cli.command.CommandException;
import idem.cli.manifest.Provenance;
import idem.cli.report.ProgressLine;
import idem.cli.report.Units;
import idem.cli.submit.SubmittedRun;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.SubmittedProgram;
import idem.cluster.client.UploadProgress;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.RunOptions;
import idem.cluster.transport.Build;
import idem.cluster.transport.Sha256;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.program.CheckedProgram;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A program that has passed the check, with what a cluster records of its origin.
 *
 * @param jar empty for a bundled example, which its name identifies
 * @param inputHashes blocks until the files have been hashed
 * @param checkNs how long it took to get this far, which counts as part of the submission
 */
public record Candidate(
        String name, SubmittedProgram submitted, byte[] jar, Supplier<InputHashes> inputHashes, long checkNs) {
    /** Also hashes the input, and so refuses a file that can't be read before anything runs. */
    public static Candidate of(ProgramOptions options) {
        try (var _ = progressOf(options)) {
            return check(options, options::inputHashes);
        }
    }

    /** Returns while the input is still being hashed, so that its upload can begin. */
    public static Candidate toSubmit(ProgramOptions options) {
        try (var _ = progressOf(options)) {
            return check(options, () -> {});
        }
    }

    /** Makes one that only repeats a submission with a key. It is not wired, and {@code complete} adds the hashes of the files that its input now lacks. */
    public static Candidate toRepeat(ProgramOptions options, UnaryOperator<InputHashes> complete) {
        try (var _ = progressOf(options)) {
            var program = new SubmittedProgram.Repeated(options.checkCode());
            return new Candidate(
                    options.name(), program, options.jarBytes(), () -> complete.apply(options.inputHashes()), 0);
        }
    }

    private static ProgressLine progressOf(ProgramOptions options) {
        return new ProgressLine(options.stderr(), () -> "checking " + options.name() + ", and reading its input");
    }

    private static Candidate check(ProgramOptions options, Runnable lastStep) {
        long startNs = System.nanoTime();
        byte[] jar = options.jarBytes();
        var _ = options.startHashing();
        SubmittedProgram program =
                options.staysInBucket() ? options.checkCode() : new SubmittedProgram.Wired(options.check());
        if (!Arrays.equals(jar, options.jarBytes())) {
            throw CommandException.badUsage(
                    options.name() + " changed while it was checked; try again once it is built");
        }
        lastStep.run();
        return new Candidate(options.name(), program, jar, options::inputHashes, System.nanoTime() - startNs);
    }

    /** Takes a candidate that {@link #of} has made, and so wired. */
    public CheckedProgram program() {
        return ((SubmittedProgram.Wired) submitted).checked();
    }

    /** Says what a run of this program in this process is made from. */
    public Provenance provenance() {
        return new Provenance(
                name,
                Sha256.of(jar),
                submitted.codeSha256(),
                Runtime.version().toString(),
                Build.describe(),
                inputHashes.get().byName(),
                inputHashes.get().settings(),
                inputHashes.get().entry());
    }

    /**
     * Wires the program, and returns once the cluster has accepted the run.
     *
     * @param onStage is told of each stage that has ended, on any thread
     */
    public SubmittedRun submitTo(
            ClusterClient client, UUID identity, RunOptions booking, PrintWriter err, Consumer<String> onStage) {
        if (booking.checks().audit() && submitted instanceof SubmittedProgram.Wired(CheckedProgram program)) {
            TapeFormat.objectionToAuditOf(program).ifPresent(why -> {
                throw CommandException.badUsage(why);
            });
        }
        long startNs = System.nanoTime() - checkNs;
        long id;
        var upload = new AtomicReference<>(UploadProgress.NONE);
        try (var _ = new ProgressLine(
                err, () -> "handing " + name + " to the cluster" + describe(requireNonNull(upload.get())))) {
            id = client.submit(identity, booking, name, submitted, jar, inputHashes, progress -> {
                upload.set(progress);
                if (progress.totalBytes() > 0 && progress.storedBytes() == progress.totalBytes()) {
                    onStage.accept(Units.bytes(progress.totalBytes()) + " of input are stored");
                }
            });
        }
        onStage.accept("the run is accepted");
        UploadProgress stored = requireNonNull(upload.get());
        if (stored.totalBytes() > ChunkedBlob.CHUNK_BYTES) {
            err.println("sent " + Units.bytes(stored.sentBytes()) + " of input"
                    + (stored.skippedBytes() == 0
                            ? ""
                            : "; the cluster had the other " + Units.bytes(stored.skippedBytes())));
        }
        String known = booking.key().isEmpty()
                ? identity.toString()
                : client.numbered(id).identity();
        return new SubmittedRun(
                client,
                id,
                known,
                name,
                () -> Optional.of(inputHashes.get()),
                startNs,
                known.equals(identity.toString()));
    }

    private static String describe(UploadProgress upload) {
        return upload.totalBytes() == 0
                ? ""
                : "; it has " + Units.bytes(upload.storedBytes()) + " of " + Units.bytes(upload.totalBytes())
                        + " of input";
    }
}
