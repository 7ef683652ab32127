package idem.cli;

import idem.cli.manifest.Manifest;
import idem.cli.manifest.ManifestText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --manifest FILE}. The folder of results holds nothing else, so by default the manifest goes beside it. */
final class ManifestOption {
    @Option(
            names = "--manifest",
            paramLabel = "FILE",
            description = "The run's record, which `idem verify` checks (default: DIR.manifest, beside --out DIR).")
    private @Nullable Path named;

    private @Nullable Path destination;

    boolean isNamed() {
        return named != null;
    }

    /** Settles where the manifest will go, so that a bad place is found before the run and not after it. */
    void prepare(@Nullable OutOption out) {
        Path file = locate(out == null ? null : out.folder());
        if (file == null) {
            return;
        }
        Path absolute = file.toAbsolutePath().normalize();
        if (out != null && absolute.startsWith(out.folder().toAbsolutePath().normalize())) {
            throw CommandException.badUsage(
                    out.folder() + " is for results only; give --manifest a file outside that folder");
        }
        try {
            if (Files.exists(file) && !ManifestText.isManifest(file)) {
                throw CommandException.badUsage(
                        file + " exists and is not a manifest; remove it, or give --manifest another file");
            }
            Path folder = Files.createDirectories(absolute.resolve("..").normalize());
            if (!Files.isWritable(Files.exists(file) ? file : folder)) {
                throw new IOException("permission denied");
            }
        } catch (IOException e) {
            throw CommandException.badUsage("can't write " + file + " (" + FileTrouble.reason(e) + "); "
                    + (named == null
                            ? "give --out another folder, or --manifest a file elsewhere"
                            : "give --manifest another file"));
        }
        destination = file;
    }

    /** Writes the manifest, if {@link #prepare} found that one is wanted. */
    void save(Supplier<Manifest> manifest) {
        if (destination != null) {
            try {
                Files.writeString(destination, ManifestText.format(manifest.get()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    Manifest load(@Nullable Path results) {
        Path file = locate(results);
        if (file == null) {
            throw CommandException.badUsage("say which run to verify, with --out DIR or --manifest FILE or both");
        }
        try {
            return ManifestText.parse(file.toString(), Files.readString(file));
        } catch (IOException e) {
            throw CommandException.badUsage("can't read the manifest " + file + " ("
                    + FileTrouble.reason(e)
                    + "); name it with --manifest, or fetch a cluster's with `idem results --manifest FILE`");
        }
    }

    private @Nullable Path locate(@Nullable Path results) {
        if (named != null || results == null) {
            return named;
        }
        return Path.of(results.toAbsolutePath().normalize() + ".manifest");
    }
}
