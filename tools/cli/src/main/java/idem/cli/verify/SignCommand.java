package idem.cli.verify;

import idem.cli.archive.DraftFile;
import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.FileTrouble;
import idem.cli.command.Subcommand;
import idem.cli.manifest.LoadedManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code idem sign}. */
@Command(
        name = "sign",
        description = "Sign a run's manifest, so that `idem verify --signer` can tell who vouches for it.")
public final class SignCommand extends Subcommand {
    @Option(names = "--manifest", required = true, paramLabel = "FILE", description = "The signature goes to FILE.sig.")
    private Path manifest = Path.of("");

    @Option(names = "--key", required = true, paramLabel = "FILE", description = "An Ed25519 private key, in PEM.")
    private Path key = Path.of("");

    @Override
    public Integer call() {
        LoadedManifest file = LoadedManifest.read(manifest);
        byte[] signature = Signatures.sign(file, key);
        try {
            if (Files.exists(file.signature()) && Files.size(file.signature()) != signature.length) {
                throw CommandException.badUsage(file.signature() + " exists and is no such signature; move it away");
            }
            if (isOfAnotherKey(file.signature(), signature)) {
                throw CommandException.badUsage(file.signature() + " is another key's signature; move it away");
            }
            DraftFile.replace(file.signature(), signature);
        } catch (IOException e) {
            throw CommandException.badUsage("can't write " + file.signature() + " (" + FileTrouble.reason(e) + ")");
        }
        stdout().println("wrote " + file.signature());
        return ExitCode.DONE;
    }

    /** A signature does not name its key, but one key always gives the same. One that is older than the manifest is of an earlier manifest. */
    private boolean isOfAnotherKey(Path present, byte[] own) throws IOException {
        return Files.exists(present)
                && !Arrays.equals(Files.readAllBytes(present), own)
                && Files.getLastModifiedTime(present).compareTo(Files.getLastModifiedTime(manifest)) >= 0;
    }
}
