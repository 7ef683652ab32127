package idem.cli.manifest;

import idem.api.InvalidInputException;
import idem.cli.archive.DraftFile;
import idem.cli.archive.ObjectStore;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.FileTrouble;
import idem.cli.command.Setup;
import idem.cli.program.ProgramOptions;
import idem.cli.results.OutOption;
import idem.cli.results.RemoteOut;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code --manifest FILE}. The folder of results holds nothing else, so by default the manifest goes beside it. */
public final class ManifestOption {
    private static final Path STDOUT = Path.of("/dev/stdout");
    private static final Path STDERR = Path.of("/dev/stderr");

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // picocli sets it.
    private CommandSpec command;

    @Option(
            names = "--manifest",
            paramLabel = "FILE",
            description = "The run's record, which `idem verify` checks (default: DIR.manifest, beside --out DIR).")
    private @Nullable Path named;

    private @Nullable Path destination;
    private @Nullable RemoteOut remote;
    private volatile @Nullable String identity;

    /** Says whose results are about to be fetched, so that a manifest of that very run is left where it is. */
    public void belongTo(String run) {
        identity = run;
    }

    public void nameByDefault(Path file) {
        named = Objects.requireNonNullElse(named, file);
    }

    public boolean isNamed() {
        return named != null;
    }

    /** Readies the results' folder and the manifest's place, so that a bad one is found before the run and not after. */
    public void prepare(@Nullable OutOption out) {
        if (named != null && ObjectStore.isS3(named.toString())) {
            throw CommandException.badUsage(
                    "--manifest takes a file on this machine; without it, the manifest goes beside --out");
        }
        choosePlace(out == null || out.isRemote() ? null : out);
        if (out != null) {
            out.prepare();
            remote = out.remote().filter(_ -> named == null).orElse(null);
            if (remote != null && Setup.attempt(this::isTaken)) {
                throw CommandException.badUsage(taken(place()));
            }
            if (named == null) {
                Setup.attempt(this::read).ifPresent(earlier -> out.beforeTheFirstResult(() -> dropIfForeign(earlier)));
            }
        }
    }

    /** Does the same for a program that is about to run, and refuses places that would become part of its input. */
    public void prepare(@Nullable OutOption out, ProgramOptions program) {
        if (out != null) {
            program.requireOutsideInput("--out", out.folder());
        }
        Path file = locate(out == null || out.isRemote() ? null : out.folder());
        if (file != null) {
            program.requireOutsideInput("--manifest", file);
        }
        prepare(out);
    }

    private void choosePlace(@Nullable OutOption out) {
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
            if (isTaken(file)) {
                throw CommandException.badUsage(taken(file.toString()));
            }
            Path folder = Files.createDirectories(absolute.resolve("..").normalize());
            if ((Files.exists(file) && !Files.isWritable(file)) || (isPlainFile(file) && !Files.isWritable(folder))) {
                throw new IOException("permission denied");
            }
        } catch (IOException e) {
            throw FileTrouble.ofPlace(
                    e,
                    "can't write " + file + " (" + FileTrouble.reason(e) + "); "
                            + (named == null
                                    ? "give --out another folder, or --manifest a file elsewhere"
                                    : "give --manifest another file"));
        }
        destination = file;
    }

    /** Writes the manifest, if {@link #prepare} found that one is wanted. */
    public void save(Supplier<Manifest> manifest) {
        saveText(() -> ManifestText.format(manifest.get()));
    }

    public void saveText(Supplier<String> manifest) {
        if (remote == null && destination == null) {
            return;
        }
        String text = manifest.get();
        try {
            if (isTaken()) {
                throw CommandException.runFailed(taken(place()));
            }
            if (read().flatMap(this::ofThisRun)
                    .filter(earlier ->
                            ofThisRun(text).filter(earlier::outweighs).isPresent())
                    .isPresent()) {
                Errors.warn(
                        command.commandLine().getErr(), place() + " records more of this run, so it is kept as it is");
            } else {
                write(text);
            }
        } catch (IOException e) {
            throw CommandException.runFailed("can't write " + place() + " (" + FileTrouble.reason(e) + ")");
        }
    }

    public LoadedManifest load(@Nullable Path results) {
        Path file = locate(results);
        if (file == null) {
            throw CommandException.badUsage("say which run to verify, with --out DIR or --manifest FILE or both");
        }
        return LoadedManifest.read(file);
    }

    /** Another run's manifest would pass for the record of these results if this command were interrupted. */
    private void dropIfForeign(String earlier) throws IOException {
        if (ofThisRun(earlier).isPresent() || !read().equals(Optional.of(earlier))) {
            return;
        }
        if (remote != null) {
            remote.deleteManifest();
        } else {
            Files.deleteIfExists(Objects.requireNonNull(destination));
        }
    }

    /** The user may put something of their own there at any time, so this is asked before the run and again before the write. */
    private boolean isTaken() throws IOException {
        return remote != null ? remote.hasOtherThanAManifest() : isTaken(Objects.requireNonNull(destination));
    }

    /** Reading a pipe or a terminal would wait for ever, and writing to one destroys nothing. Nor does adding to a stream of the command's. */
    private static boolean isTaken(Path file) throws IOException {
        return Files.isDirectory(file)
                || (Files.isRegularFile(file)
                        && !leadsTo(file, STDOUT)
                        && !leadsTo(file, STDERR)
                        && !ManifestText.isManifest(file));
    }

    private static String taken(String place) {
        return place + " exists and is not a manifest; remove it, or give --manifest another file";
    }

    private Optional<Manifest> ofThisRun(String text) {
        try {
            return Optional.of(ManifestText.parse(place(), text))
                    .filter(manifest -> identity != null && identity.equals(manifest.identity()));
        } catch (InvalidInputException _) {
            return Optional.empty();
        }
    }

    private Optional<String> read() throws IOException {
        if (remote != null) {
            return remote.manifest();
        }
        return destination != null && Files.isRegularFile(destination, LinkOption.NOFOLLOW_LINKS)
                ? Optional.of(new String(Files.readAllBytes(destination), StandardCharsets.UTF_8))
                : Optional.empty();
    }

    private void write(String text) throws IOException {
        if (remote != null) {
            remote.putManifest(text);
        } else if (isPlainFile(Objects.requireNonNull(destination))) {
            DraftFile.replace(destination, text.getBytes(StandardCharsets.UTF_8));
        } else {
            writeThrough(destination, text);
        }
    }

    private String place() {
        return remote != null ? remote.placeOfManifest() : String.valueOf(destination);
    }

    /** If a stream of the command's were opened anew, it would have two offsets, and what follows would overwrite the text. */
    private void writeThrough(Path file, String text) throws IOException {
        if (leadsTo(file, STDOUT)) {
            print(command.commandLine().getOut(), text);
        } else if (leadsTo(file, STDERR)) {
            print(command.commandLine().getErr(), text);
        } else {
            Files.write(file, text.getBytes(StandardCharsets.UTF_8));
        }
    }

    private static boolean leadsTo(Path file, Path stream) throws IOException {
        return Files.exists(file) && Files.exists(stream) && Files.isSameFile(file, stream);
    }

    private static void print(PrintWriter stream, String text) throws IOException {
        stream.print(text);
        if (stream.checkError()) {
            throw new IOException("it is full or closed");
        }
    }

    /** A link, a pipe or a device, such as {@code /dev/stdout}, must be written through and not replaced. */
    private static boolean isPlainFile(Path file) {
        return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) || !Files.exists(file, LinkOption.NOFOLLOW_LINKS);
    }

    private @Nullable Path locate(@Nullable Path results) {
        if (named != null || results == null) {
            return named;
        }
        return Path.of(results.toAbsolutePath().normalize() + ".manifest");
    }
}
