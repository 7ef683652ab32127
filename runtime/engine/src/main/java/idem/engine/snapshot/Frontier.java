package idem.engine.snapshot;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The objects that an {@link Admission} has yet to visit, in batches that several threads can take. */
final class Frontier {
    private static final int BATCH = 256;

    /** From so many batches on, they are worth sharing. */
    private static final int MANY_BATCHES = 32;

    /** A thread that finds none left stops, so after this many the others stop too, and all start again. */
    private static final int BATCHES_PER_ROUND = 512;

    private final ArrayDeque<Object[]> batches = new ArrayDeque<>();

    /** One thread's way of adding objects. It ignores null. */
    final class Feed implements Consumer<@Nullable Object> {
        private final Object[] batch = new Object[BATCH];
        private int size;

        @Override
        public void accept(@Nullable Object object) {
            if (object != null) {
                batch[size++] = object;
                if (size == BATCH) {
                    flush();
                }
            }
        }

        void flush() {
            if (size > 0) {
                share(take());
            }
        }

        private Object[] take() {
            Object[] taken = Arrays.copyOf(batch, size);
            size = 0;
            return taken;
        }
    }

    /** One thread's part in a search. */
    abstract static class Visitor {
        /** Takes what a visit leads to. */
        final Feed found;

        Visitor(Frontier frontier) {
            found = frontier.new Feed();
        }

        abstract void visit(Object object);
    }

    void add(Object object) {
        batches.addLast(new Object[] {object});
    }

    boolean isEmpty() {
        return batches.isEmpty();
    }

    /** Visits every object, and all that those visits find. Boxes are passed over. */
    void drain(List<? extends Visitor> visitors, Paging paging) {
        while (!batches.isEmpty()) {
            if (batches.size() < MANY_BATCHES) {
                work(visitors.getFirst(), MANY_BATCHES, paging);
            } else {
                paging.forEach(visitors, Long.MAX_VALUE, visitor -> work(visitor, BATCHES_PER_ROUND, paging));
            }
        }
    }

    private void work(Visitor visitor, int mostBatches, Paging paging) {
        var prefetcher = new Prefetcher(object -> {
            if (object != null && !References.isBox(object)) {
                visitor.visit(object);
            }
        });
        for (int done = 0; done < mostBatches; done++) {
            paging.poll().run();
            Object[] batch = visitor.found.size > 0 ? visitor.found.take() : poll();
            if (batch == null) {
                break;
            }
            for (Object object : batch) {
                prefetcher.accept(object);
            }
            prefetcher.flush();
        }
        visitor.found.flush();
    }

    private synchronized void share(Object[] batch) {
        batches.addLast(batch);
    }

    private synchronized Object @Nullable [] poll() {
        return batches.pollLast();
    }
}
