package idem.engine.snapshot;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes objects on in order, a batch at a time, once it has read all their headers. A large graph's objects are scattered,
 * and the processor overlaps the cache misses of a loop only if that does little else.
 */
final class Prefetcher implements Consumer<@Nullable Object> {
    private static final int BATCH = 128;

    private final Consumer<@Nullable Object> next;
    private final @Nullable Object[] batch = new Object[BATCH];
    private int size;

    /** Keeps the JIT from leaving the reads out. */
    @SuppressWarnings("unused")
    private long headers;

    Prefetcher(Consumer<@Nullable Object> next) {
        this.next = next;
    }

    @Override
    public void accept(@Nullable Object object) {
        batch[size++] = object;
        if (size == BATCH) {
            flush();
        }
    }

    void flush() {
        long sum = 0;
        for (int i = 0; i < size; i++) {
            Object object = batch[i];
            sum += object == null ? 0 : IdentityHashes.headerOf(object);
        }
        headers = sum;
        for (int i = 0; i < size; i++) {
            next.accept(batch[i]);
        }
        Arrays.fill(batch, 0, size, null);
        size = 0;
    }
}
