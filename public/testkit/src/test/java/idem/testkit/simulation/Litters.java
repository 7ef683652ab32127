package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Uses {@code children} one after another, and lets each go once it has answered. */
public final class Litters implements Program {
    static final int TABLE_BYTES = 256 << 10;

    /** What a child keeps. */
    public enum Kept {
        ARRAY,
        SMALL_OBJECTS,
        /** All the children are born before the first fills its array. */
        LATE_ARRAY,
        SHARED_ARRAY,
        /** Its own child, which keeps another, and so on. */
        CHAIN
    }

    public interface Job {
        Future<Long> run(int kind, int depth, Future<long[]> shared);

        Future<long[]> table();
    }

    static Workload workload(Kept kept, int children) {
        return Workload.sized(Litters.class, "kept=" + List.of(Kept.values()).indexOf(kept), "children=" + children);
    }

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "kept", "children");
        int kind = sizes.get("kept", 0, 0);
        int children = sizes.get("children", 1, 1);
        Publisher results = wiring.publisher("sum");
        wiring.create("parent", Floods.Source.class, () -> {
                    Future<long[]> shared =
                            Idem.spawn(Job.class, Worker::new, 0).table();
                    Deque<Job> early = new ArrayDeque<>();
                    for (int i = 0; Kept.values()[kind] == Kept.LATE_ARRAY && i < children; i++) {
                        early.add(Idem.spawn(Job.class, Worker::new, i));
                    }
                    long sum = 0;
                    for (int i = 0; i < children; i++) {
                        Job job = early.isEmpty() ? Idem.spawn(Job.class, Worker::new, i) : early.remove();
                        sum += job.run(kind, 30, shared).get();
                    }
                    results.publish("sum", Long.toString(sum));
                })
                .start();
    }

    private static final class Worker implements Job {
        private final int seed;
        private final List<Long> numbers = new ArrayList<>();
        private long[] table = {};
        private @Nullable Job next;

        Worker(Integer seed) {
            this.seed = seed;
        }

        @Override
        public Future<Long> run(int kind, int depth, Future<long[]> shared) {
            switch (Kept.values()[kind]) {
                case ARRAY, LATE_ARRAY -> table = noise();
                case SHARED_ARRAY -> {
                    return Idem.spawn(Reader.class, Borrower::new, seed).read(shared);
                }
                case SMALL_OBJECTS -> {
                    for (int i = 0; i < TABLE_BYTES / 32; i++) {
                        numbers.add(Scramble.mix((long) seed + i));
                    }
                }
                case CHAIN -> {
                    if (depth > 0) {
                        next = Idem.spawn(Job.class, Worker::new, seed);
                        return Future.of(next.run(kind, depth - 1, shared).get());
                    }
                }
            }
            return Future.of((long) seed + table.length + numbers.size());
        }

        @Override
        public Future<long[]> table() {
            return Future.of(noise());
        }

        private long[] noise() {
            long[] words = new long[TABLE_BYTES / Long.BYTES];
            for (int i = 0; i < words.length; i++) {
                words[i] = Scramble.mix((long) seed * words.length + i);
            }
            return words;
        }
    }

    public interface Reader {
        Future<Long> read(Future<long[]> shared);
    }

    private static final class Borrower implements Reader {
        private final int index;
        private long[] table = {};

        Borrower(Integer index) {
            this.index = index;
        }

        @Override
        public Future<Long> read(Future<long[]> shared) {
            table = shared.get();
            return Future.of(table[index]);
        }
    }
}
