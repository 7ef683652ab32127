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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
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

    private final Map<String, SavedResult> saved = new HashMap<>();
    private final Set<String> written = ConcurrentHashMap.newKeySet();

    private final Map<String, DraftFile> unfinished = new HashMap<>();

    /** Writes part of a file. */
    interface Writing {
        void into(DraftFile draft) throws IOException;
    }

    /** Clears away what must not stay beside a result. */
    public interface Clearing {
        void run() throws IOException;
    }

    /** Has something done once, just before the folder gets a result that it did not have. */
    public synchronized void beforeTheFirstResult(Clearing step) {
        clearing = step;
    }

    /** Lets {@link #prepare} accept a folder that has some of these results already. */
    public void mayHold(List<SavedResult> results) {
        results.forEach(result -> saved.put(result.name(), result));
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
            for (String name : filesUnder(foldersOf(saved.keySet()))) {
                if (holds(local().resolve(name), saved.get(name))) {
                    written.add(name);
                } else if (!DraftFile.isDraft(name)) {
                    throw CommandException.badUsage(local() + " is not empty"
                            + (saved.isEmpty() ? "" : ", and its " + name + " is not a result of this run")
                            + "; remove it, or give --out a new folder");
                }
            }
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
        Set<String> folders = foldersOf(written);
        for (String inner : folders) {
            DraftFile.syncFolder(local().resolve(inner));
        }
        DraftFile.syncFolder(local().resolve(".."));
        for (String name : filesUnder(folders)) {
            if (WiredPublisher.isResultName(name) && !written.contains(name)) {
                throw CommandException.runFailed("something else has written " + name + " among the results in "
                        + local() + "; give each run a folder of its own");
            }
        }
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
            Path file = local().resolve(name);
            // The real path has the spelling of the file that is there, which may differ in its capitals.
            if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
                    || !file.toRealPath().endsWith(name)
                    || !Sha256.of(file).equals(sha256.get())) {
                throw taken;
            }
            written.add(name);
        }
    }

    private static IOException naming(Path file, IOException trouble) {
        return (IOException)
                new FileSystemException(file.toString(), null, FileTrouble.reason(trouble)).initCause(trouble);
    }

    /** Lists the folders that some results need, each with its closing slash. The outermost is the empty string. */
    private static Set<String> foldersOf(Set<String> results) {
        Set<String> folders = new TreeSet<>(Set.of(""));
        for (String name : results.stream().filter(WiredPublisher::isResultName).toList()) {
            for (int slash = name.indexOf('/'); slash >= 0; slash = name.indexOf('/', slash + 1)) {
                folders.add(name.substring(0, slash + 1));
            }
        }
        return folders;
    }

    /** Lists all else that is in those of some folders that exist. A link is listed, and not followed. */
    private List<String> filesUnder(Set<String> folders) throws IOException {
        List<String> names = new ArrayList<>();
        for (Queue<String> unread = new ArrayDeque<>(List.of("")); !unread.isEmpty(); ) {
            String inner = unread.remove();
            try (Stream<Path> files = Files.list(local().resolve(inner))) {
                for (Path file : files.toList()) {
                    String name = inner + file.getFileName();
                    if (folders.contains(name + "/") && Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
                        unread.add(name + "/");
                    } else {
                        names.add(name);
                    }
                }
            }
        }
        return names;
    }

    private static boolean holds(Path file, @Nullable SavedResult result) throws IOException {
        return result != null
                && Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
                && Files.size(file) == result.size()
                && Sha256.of(file).equals(result.sha256());
    }
}
