package idem.cluster.index;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.RunListing;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that a lost part of an index may have named. Any of them may be the last copy of a result that the cluster has forgotten,
 * unless the disk was <em>settled</em>: the ledger knew all that its whole index did, and it has stayed in that history since. An empty
 * file says so. It is thread-safe.
 */
public final class UnnamedBlobs {
    private final Set<String> hashes = ConcurrentHashMap.newKeySet();
    private final @Nullable Path reconciled;
    private volatile boolean hasGap;

    /** Takes no index in the simulator. */
    UnnamedBlobs(@Nullable Path index) {
        reconciled = index == null ? null : noteBeside(index);
    }

    /** Must be called before a disk can join a history that may lack some of its runs. */
    public static void forgetReconciliation(Path index) throws IOException {
        delete(noteBeside(index));
    }

    boolean contain(String sha256) {
        return hashes.contains(sha256);
    }

    boolean isReconciled() {
        return reconciled != null && Files.exists(reconciled);
    }

    void add(Collection<String> more) {
        hasGap = true;
        hashes.addAll(more);
    }

    /** From now on, this shares the fate of the runs that name it. */
    void remove(String sha256) {
        hashes.remove(sha256);
    }

    /** Hears whether the ledger knows all that the index does, and says whether that has ended a doubt. */
    boolean reconcile(boolean ledgerKnowsAll) throws IOException {
        if (reconciled == null) {
            return false;
        }
        if (!ledgerKnowsAll) {
            delete(reconciled);
        } else if (hasGap && isReconciled()) {
            hasGap = false;
            hashes.clear();
            return true;
        } else if (!hasGap && Files.notExists(reconciled)) {
            Files.createFile(reconciled);
        }
        return false;
    }

    /** Returns the record that stands for the lost part in a file that is written anew. */
    Optional<IndexUpdate> asRecord() {
        List<SavedResult> blobs = hashes.stream()
                .sorted()
                .map(sha256 -> new SavedResult("", new BlobRef(sha256, 0, List.of())))
                .toList();
        return Optional.of(IndexUpdate.doubting(
                        new RunListing(RunListing.NO_NUMBER, ResultIndex.NO_RUN, null, null, List.of(), blobs),
                        IndexUpdate.Doubt.UNNAMED))
                .filter(_ -> hasGap);
    }

    private static void delete(Path note) throws IOException {
        if (Files.deleteIfExists(note)) {
            SealedFile.sync(note.resolveSibling("."));
        }
    }

    private static Path noteBeside(Path index) {
        return index.resolveSibling("settled");
    }
}
