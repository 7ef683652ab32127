package idem.engine.snapshot;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * How images treat large graphs.
 *
 * @param smallReferences how many references a graph may have and still be written whole
 * @param threads how many may work on a larger one, whose object stands still meanwhile. With more than one, its bytes
 *     depend on chance, though what is read from them does not.
 * @param poll is run now and then by each of them, and may throw an error to abandon the image
 */
public record Paging(int smallReferences, int threads, Runnable poll) {
    /** Such a graph is written whole in about a millisecond. */
    private static final int SMALL_REFERENCES = 8192;

    /** Less takes about as long as waking a thread. */
    private static final long LEAST_SHARED_CELLS = 50_000;

    public Paging(int smallReferences, int threads) {
        this(smallReferences, threads, () -> {});
    }

    public static Paging on(int threads) {
        return new Paging(SMALL_REFERENCES, threads);
    }

    public Paging polling(Runnable other) {
        return new Paging(smallReferences, threads, other);
    }

    /** Does {@code work} on each of the parts, which have about so many {@code cells} in all. */
    <T> void forEach(List<T> parts, long cells, Consumer<T> work) {
        if (threads == 1 || cells < LEAST_SHARED_CELLS) {
            for (T part : parts) {
                poll.run();
                work.accept(part);
            }
            return;
        }
        var next = new AtomicInteger();
        IntStream.range(0, threads).parallel().forEach(_ -> {
            for (int part; (part = next.getAndIncrement()) < parts.size(); ) {
                poll.run();
                work.accept(parts.get(part));
            }
        });
    }
}
