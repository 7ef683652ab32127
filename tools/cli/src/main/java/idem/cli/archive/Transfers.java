package idem.cli.archive;

import idem.s3.Requests;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Moves many objects, or many pieces of one, at once. Only a few pieces are in the heap at a time. */
public final class Transfers {
    static final int PIECE_BYTES = 8 << 20;
    private static final int AT_ONCE = 4;

    public interface Step<T, R> {
        R apply(T item) throws IOException;
    }

    private record Piece(ObjectStore.Item item, long position, long target) {}

    private Transfers() {}

    /** Returns what {@link ObjectStore#put} does for each. A large file goes alone, since its pieces go side by side. */
    public static List<ObjectStore.Item> upload(Map<String, FileContent> byKey, ObjectStore store) throws IOException {
        Predicate<Map.Entry<String, FileContent>> isSmall =
                file -> file.getValue().size() <= PIECE_BYTES;
        List<ObjectStore.Item> written = new ArrayList<>(
                map(byKey.entrySet().stream().filter(isSmall), file -> store.put(file.getKey(), file.getValue())));
        for (var file : byKey.entrySet().stream().filter(isSmall.negate()).toList()) {
            written.add(store.put(file.getKey(), file.getValue()));
        }
        return written;
    }

    /** Writes some objects into one file, each after the one before. */
    static void download(List<ObjectStore.Item> items, ObjectStore store, FileChannel file) throws IOException {
        List<Piece> pieces = new ArrayList<>();
        long start = 0;
        for (ObjectStore.Item item : items) {
            // An empty object has a piece too, so that the store is asked whether it is still empty.
            for (long position = 0; position < Math.max(1, item.size()); position += PIECE_BYTES) {
                pieces.add(new Piece(item, position, start + position));
            }
            start += item.size();
        }
        var _ = map(pieces.stream(), piece -> {
            int length = (int) Math.min(PIECE_BYTES, piece.item.size() - piece.position);
            ByteBuffer bytes = ByteBuffer.wrap(store.read(piece.item, piece.position, length));
            while (bytes.hasRemaining()) {
                file.write(bytes, piece.target + bytes.position());
            }
            return piece;
        });
    }

    /**
     * Takes a few items at a time, and keeps their order. A failure or an interrupt ends the steps that are under way. The JDK's
     * {@code mapConcurrent} would ignore an interrupt until every item is through.
     */
    public static <T, R> List<R> map(Stream<T> items, Step<T, R> step) throws IOException {
        List<R> done = new ArrayList<>();
        Queue<Future<R>> coming = new ArrayDeque<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (Iterator<T> rest = items.iterator(); rest.hasNext(); ) {
                    T item = rest.next();
                    coming.add(threads.submit(() -> step.apply(item)));
                    if (coming.size() == AT_ONCE) {
                        done.add(Requests.await(coming.remove()));
                    }
                }
                while (!coming.isEmpty()) {
                    done.add(Requests.await(coming.remove()));
                }
            } finally {
                threads.shutdownNow();
            }
        }
        return done;
    }
}
