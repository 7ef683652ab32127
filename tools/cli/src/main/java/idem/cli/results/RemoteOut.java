package idem.cli.results;

import idem.cli.archive.ObjectStore;
import idem.cli.archive.Transfers;
import idem.cli.command.CommandException;
import idem.cli.command.ScratchFolder;
import idem.cli.manifest.ManifestText;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.verifier.FolderInput;
import idem.verifier.input.FileContent;
import idem.verifier.program.WiredPublisher;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Stands behind {@code --out s3://BUCKET/PREFIX}. Results gather in a temporary folder, and are uploaded when all are there. */
public final class RemoteOut {
    private static final int PARTS_OF_A_BUCKETS_PATH = 2;

    private final ObjectStore parent;
    private final String name;
    private final KnownResults saved;
    private final ScratchFolder scratch;
    private final Set<String> held = new HashSet<>();

    /** Refuses a prefix that has anything but some of the {@code saved} results. */
    RemoteOut(Path place, KnownResults saved) throws IOException {
        this.saved = saved;
        if (place.getNameCount() <= PARTS_OF_A_BUCKETS_PATH) {
            throw CommandException.badUsage("--out needs a prefix within the bucket, as in s3://BUCKET/results");
        }
        parent = ObjectStore.at(String.valueOf(place.getParent()));
        name = String.valueOf(place.getFileName());
        for (ObjectStore.Item item : parent.list(name + "/")) {
            if (!isAResult(item)) {
                throw CommandException.badUsage(
                        parent + "/" + item.key() + saved.objectionTo(nameOf(item)) + "; give --out a new prefix");
            }
            held.add(item.key());
        }
        scratch = new ScratchFolder();
    }

    Path folder() {
        return scratch.path();
    }

    /** Another run may have been given the same prefix meanwhile, so this overwrites nothing, and looks for that run's results. */
    void upload() throws IOException {
        try (scratch) {
            var results = new FolderInput(scratch.path());
            Map<String, FileContent> byKey = results.files().stream()
                    .filter(WiredPublisher::isResultName)
                    .collect(Collectors.toMap(file -> name + "/" + file, results::open));
            Set<String> own = Set.copyOf(byKey.keySet());
            byKey.keySet().removeAll(held);
            ObjectStore store = ObjectStore.overwritingNothingAt(parent.toString());
            // Names that are taken go first, so that other bytes there are found before anything is added.
            Map<String, FileContent> taken = new HashMap<>(byKey);
            taken.keySet().retainAll(requireOnly(own));
            Transfers.upload(taken, store);
            byKey.keySet().removeAll(taken.keySet());
            Transfers.upload(byKey, store);
            if (!requireOnly(own).equals(own)) {
                throw CommandException.runFailed(
                        "some results have gone from " + parent + "/" + name + " since they were written; try again");
            }
        }
    }

    public void putManifest(String text) throws IOException {
        parent.put(manifestKey(), text);
    }

    public Optional<String> manifest() throws IOException {
        Optional<ObjectStore.Item> item = parent.find(manifestKey());
        return item.isEmpty()
                ? Optional.empty()
                : Optional.of(new String(
                        parent.read(manifestKey(), 0, Math.toIntExact(item.get().size())), StandardCharsets.UTF_8));
    }

    /** Says whether the manifest's place has an object that is none. */
    public boolean hasOtherThanAManifest() throws IOException {
        Optional<ObjectStore.Item> item = parent.find(manifestKey());
        return item.isPresent()
                && !ManifestText.isManifest(
                        parent.read(manifestKey(), 0, (int) Math.min(item.get().size(), ManifestText.TELLING_BYTES)));
    }

    public void deleteManifest() throws IOException {
        parent.delete(manifestKey());
    }

    public String placeOfManifest() {
        return parent + "/" + manifestKey();
    }

    private String manifestKey() {
        return name + ".manifest";
    }

    /** Returns those of them that are there. */
    private Set<String> requireOnly(Set<String> keys) throws IOException {
        Set<String> there = new HashSet<>();
        for (ObjectStore.Item item : parent.list(name + "/")) {
            if (keys.contains(item.key())) {
                there.add(item.key());
            } else if (!isAResult(item)) {
                throw CommandException.runFailed("something else has written " + parent + "/" + item.key()
                        + " among the results; give each run a prefix of its own");
            }
        }
        return there;
    }

    private String nameOf(ObjectStore.Item item) {
        return item.key().substring(name.length() + 1);
    }

    private boolean isAResult(ObjectStore.Item item) throws IOException {
        Optional<SavedResult> result = saved.find(nameOf(item));
        return result.isPresent() && holds(item, result.get());
    }

    private boolean holds(ObjectStore.Item item, SavedResult result) throws IOException {
        long position = 0;
        for (BlobRef chunk : result.pieces()) {
            if (item.size() != result.size()
                    || !Sha256.of(parent.read(item.key(), position, chunk.size()))
                            .equals(chunk.sha256())) {
                return false;
            }
            position += chunk.size();
        }
        return item.size() == position;
    }
}
