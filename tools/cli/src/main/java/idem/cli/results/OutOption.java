package idem.cli.results;

import idem.cli.archive.DraftFile;
import idem.cli.archive.ObjectStore;
import idem.cli.command.CommandException;
import idem.cli.command.FileTrouble;
import idem.cli.command.Setup;
import idem.cluster.transport.Sha256;
import idem.engine.run.SavedResult;
import idem.verifier.program.WiredPublisher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --out DIR}, which receives one file for each result and nothing else. */
public final class OutOption {
    private static final int MOST_OPEN_FILES = 100;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description =
                    "A folder or s3://BUCKET/PREFIX for the results: new, empty, or with some of those of the same run.")
    private Path place = Path.of("");

    private @Nullable RemoteOut remote;
    private Clearing clearing = () -> {};

    private KnownResults saved = new KnownResults(List.of(), List::of);
    private final Set<String> written = ConcurrentHashMap.newKeySet();

    private final Map<String, DraftFile> unfinished = new HashMap<>();

    /** Writes part of a file. */
    interface Writing {
        void into(DraftFile draft) throws IOException;
    }

    private interface Visit {
        void of(String name) throws IOException;
    }

    /** Clears away what must not stay beside a result. */
    public interface Clearing {
        void run() throws IOException;
    }

    /** Has something done once, just before the folder gets a result that it did not have. */
    public synchronized void beforeTheFirstResult(Clearing step) {
        clearing = step;
    }

    /** Lets the folder have some of these results already. */
    public void mayHold(List<SavedResult> results) {
        mayHold(results, List::of);
    }

    /** Does the same for a run that may save more. {@code lister} is asked whenever the folder has a name that is not among them. */
    public void mayHold(List<SavedResult> results, Supplier<List<SavedResult>> lister) {
        saved = new KnownResults(results, lister);
    }

    /** Says whether the folder has a result by now. */
    boolean has(String name) {
        return written.contains(name);
    }

    /** Creates the folder. One with any other file in it is refused, since that could pass for a result of this run. */
    public void prepare() {
        remote = isRemote() ? Setup.attempt(() -> new RemoteOut(place, saved)) : null;
        try {
            Files.createDirectories(local());
            forEachFile(saved::needFolder, name -> {
                if (holds(name)) {
                    written.add(name);
                } else {
                    throw CommandException.badUsage(local() + " is not empty"
                            + (saved.isEmpty() ? "" : ", and its " + name + saved.objectionTo(name))
                            + "; give --out a new folder");
                }
            });
        } catch (IOException e) {
            throw FileTrouble.ofPlace(
                    e,
                    "can't use " + local() + " for the results (" + FileTrouble.reason(e)
                            + "); give --out another folder");
        }
    }

    /** Writes a result whole or not at all, and over nothing. */
    void write(String name, byte[] content) throws IOException {
        Path file = fileOf(name);
        try (var draft = DraftFile.in(local())) {
            draft.write(content);
            placeUnlessThere(draft, name, () -> Sha256.of(content));
        } catch (IOException e) {
            throw naming(file, e);
        }
    }

    /** Does the same for a result that comes in pieces. Calls must not overlap. */
    public void write(String name, byte[] piece, boolean isLast) throws IOException {
        Path file = fileOf(name);
        try {
            DraftFile draft = unfinished.containsKey(name) ? unfinished.get(name) : DraftFile.in(local());
            unfinished.put(name, draft);
            draft.write(piece);
            if (isLast) {
                place(draft, name);
                unfinished.remove(name);
                draft.close();
            } else if (unfinished.size() > MOST_OPEN_FILES) {
                draft.rest();
            }
        } catch (IOException e) {
            throw naming(file, e);
        }
    }

    /** Does the same for a large result, whose draft may have been left by an earlier attempt, and is left for a later one. */
    void resume(SavedResult result, Writing rest) throws IOException {
        Path file = fileOf(result.name());
        if (holds(result.name(), result.sha256())) {
            written.add(result.name());
            return;
        }
        try (var draft = DraftFile.resumable(
                local(), Sha256.of((result.sha256() + result.name()).getBytes(StandardCharsets.UTF_8)))) {
            rest.into(draft);
            placeUnlessThere(draft, result.name(), result::sha256);
        } catch (IOException e) {
            throw naming(file, e);
        }
    }

    /** Deletes what there is of the results whose last pieces never came. */
    public void dropUnfinished() throws IOException {
        for (DraftFile draft : unfinished.values()) {
            draft.close();
        }
    }

    /** Makes the results outlive a power cut, and refuses a folder that another writer has mixed its own into. */
    public void finish() throws IOException {
        Set<String> folders = KnownResults.foldersOf(written);
        for (String inner : folders) {
            DraftFile.syncFolder(local().resolve(inner));
        }
        DraftFile.syncFolder(local().resolve(".."));
        forEachFile(inner -> folders.contains(inner) || saved.needFolder(inner), name -> {
            if (WiredPublisher.isResultName(name) && !written.contains(name) && !holds(name)) {
                throw CommandException.runFailed("something else has written " + name + " among the results in "
                        + local() + "; give each run a folder of its own");
            }
        });
        if (remote != null) {
            remote.upload();
        }
    }

    int count() {
        return written.size();
    }

    public Path folder() {
        return place;
    }

    /** Names the place as it was typed. */
    public String describe() {
        return place.toString().replaceFirst("^s3:/", "s3://");
    }

    public boolean isRemote() {
        return ObjectStore.isS3(place.toString());
    }

    public Optional<RemoteOut> remote() {
        return Optional.ofNullable(remote);
    }

    /** Returns where the files are written. */
    private Path local() {
        return remote == null ? place : remote.folder();
    }

    /** The name may come from a disk or a node that lies. */
    private Path fileOf(String name) throws IOException {
        if (!WiredPublisher.isResultName(name)) {
            throw new FileSystemException(name, null, "no result can have this name, so the run's record was altered");
        }
        return local().resolve(name);
    }

    private synchronized void clear() throws IOException {
        clearing.run();
        clearing = () -> {};
    }

    private void place(DraftFile draft, String name) throws IOException {
        clear();
        Files.createDirectories(local().resolve(name.substring(0, name.lastIndexOf('/') + 1)));
        draft.name(local().resolve(name));
        written.add(name);
    }

    /** Another command may be fetching the same run into this folder, and have come first. */
    private void placeUnlessThere(DraftFile draft, String name, Supplier<String> sha256) throws IOException {
        try {
            place(draft, name);
        } catch (FileAlreadyExistsException taken) {
            if (!holds(name, sha256.get())) {
                throw taken;
            }
            written.add(name);
        }
    }

    private static IOException naming(Path file, IOException trouble) {
        return (IOException)
                new FileSystemException(file.toString(), null, FileTrouble.reason(trouble)).initCause(trouble);
    }

    /** Visits all but drafts and the folders that are {@code wanted}, and goes into those. A link is visited, and not followed. */
    private void forEachFile(Predicate<String> wanted, Visit visit) throws IOException {
        for (Queue<String> unread = new ArrayDeque<>(List.of("")); !unread.isEmpty(); ) {
            String inner = unread.remove();
            try (Stream<Path> files = Files.list(local().resolve(inner))) {
                for (Path file : files.toList()) {
                    String name = inner + file.getFileName();
                    if (Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS) && wanted.test(name + "/")) {
                        unread.add(name + "/");
                    } else if (!DraftFile.isDraft(name)) {
                        visit.of(name);
                    }
                }
            }
        }
    }

    private boolean holds(String name) throws IOException {
        Optional<SavedResult> result = saved.find(name);
        return result.isPresent() && holds(name, result.get().sha256());
    }

    /** The real path has the spelling of the file that is there, which may differ in its capitals. */
    private boolean holds(String name, String sha256) throws IOException {
        Path file = local().resolve(name);
        return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
                && file.toRealPath().endsWith(name)
                && Sha256.of(file).equals(sha256);
    }
}
