package probe;

import idem.api.*;
import java.util.*;

/** One object starts rounds of small tasks, and then one of tasks that each need much of a heap. Those fit only one at a time. */
public final class Swelling implements Program {
    private static final int ROUNDS = 6;
    private static final int SMALL_TASKS = 400;
    private static final int LARGE_TASKS = 16;

    record Order(long start, int mebibytes) {}

    interface Foreman {
        void work();
    }

    static final class Desk implements Foreman {
        final long seed;
        final int mebibytes;
        final Publisher results;

        Desk(long seed, int mebibytes, Publisher results) {
            this.seed = seed;
            this.mebibytes = mebibytes;
            this.results = results;
        }

        @Override
        public void work() {
            for (int round = 0; round < ROUNDS; round++) {
                int size = round % 2 * mebibytes;
                List<Future<Long>> tasks = new ArrayList<>();
                for (int i = 0; i < (size == 0 ? SMALL_TASKS : LARGE_TASKS); i++) {
                    long start = Kit.mix(seed + round) + i;
                    tasks.add(Idem.task(Desk::compute, new Order(start, size)));
                }
                long digest = 0;
                for (Future<Long> task : tasks) {
                    digest = Kit.mix(digest + task.get());
                }
                results.publish("round-" + round, Kit.result(digest));
            }
        }

        static long compute(Order order) {
            long x = order.start();
            long[][] pages = new long[1 + 16 * order.mebibytes()][8192];
            for (int i = 0; i < 2_000_000; i++) {
                x = pages[Kit.below(x, pages.length)][i % 8192] += Kit.mix(x);
            }
            return x;
        }
    }

    @Override
    public void wire(Wiring w) {
        w.create("desk", Foreman.class, new Desk(Kit.setting(w, "seed"), Kit.setting(w, "mebibytes"), w.publisher("round-*"))).work();
    }
}
