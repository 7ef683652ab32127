package idem.cli.results;

import idem.cli.archive.DraftFile;
import idem.cluster.client.Interruptibly;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Copies a result's chunks into its file, a few at a time. What an earlier attempt left is checked, and not fetched again. */
final class ChunkCopier {
    private static final int CHUNKS_AT_ONCE = 4;

    private final List<BlobRef> chunks;
    private final DraftFile draft;
    private final MessageDigest whole = Sha256.digest();

    private ChunkCopier(List<BlobRef> chunks, DraftFile draft) {
        this.chunks = chunks;
        this.draft = draft;
    }

    /** Takes each chunk from {@code source}, which checks its hash. What that throws is thrown here. */
    static void copy(SavedResult result, Function<BlobRef, byte[]> source, OutOption out) throws IOException {
        List<BlobRef> chunks = result.pieces();
        if (chunks.size() == 1) {
            out.write(result.name(), source.apply(chunks.getFirst()));
            return;
        }
        out.resume(result, draft -> {
            var copier = new ChunkCopier(chunks, draft);
            copier.fetchFrom(copier.keepSoundChunks(), source);
            if (!Sha256.of(copier.whole).equals(result.sha256())) {
                draft.keepOnly(0);
                throw new IOException(
                        "its chunks together lack its hash; suspect a machine, and run the program again");
            }
        });
    }

    /** Returns how many of the first chunks the draft has. */
    private int keepSoundChunks() throws IOException {
        int count = 0;
        long length = 0;
        for (BlobRef chunk : chunks) {
            byte[] found = draft.read(chunk.size());
            if (!Sha256.of(found).equals(chunk.sha256())) {
                break;
            }
            whole.update(found);
            length += found.length;
            count++;
        }
        draft.keepOnly(length);
        return count;
    }

    private void fetchFrom(int first, Function<BlobRef, byte[]> source) throws IOException {
        ExecutorService threads = Executors.newFixedThreadPool(
                CHUNKS_AT_ONCE, Thread.ofPlatform().daemon().factory());
        Queue<CompletableFuture<byte[]>> coming = new ArrayDeque<>();
        try {
            for (int next = first; next < chunks.size() || !coming.isEmpty(); ) {
                if (next < chunks.size() && coming.size() < CHUNKS_AT_ONCE) {
                    BlobRef chunk = chunks.get(next++);
                    coming.add(CompletableFuture.supplyAsync(() -> source.apply(chunk), threads));
                } else {
                    byte[] content = Interruptibly.join(coming.remove());
                    whole.update(content);
                    draft.write(content);
                }
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException fromSource ? fromSource : e;
        } finally {
            threads.shutdownNow();
        }
    }
}
