package probe;

import idem.api.*;
import java.util.*;

/** A few objects each keep a good part of a heap, as noise or mostly as zeros, and work on it in rounds. Each round has a task too. */
public final class Depots implements Program {
    private static final int PAGE_WORDS = 1 << 14;
    private static final int PAGES_PER_MIB = 8;

    interface Inspector {
        void tour();
    }

    interface Depot {
        Future<Long> count(long round, long key);
    }

    record Errand(long start, int steps) {
        long run() {
            return Kit.spin(start, steps);
        }
    }

    static final class Stock implements Depot {
        final int mebibytes;
        final boolean isDense;
        final int work;
        final List<long[]> pages = new ArrayList<>();
        long due;

        Stock(int mebibytes, boolean isDense, int work) {
            this.mebibytes = mebibytes;
            this.isDense = isDense;
            this.work = work;
        }

        @Override
        public Future<Long> count(long round, long key) {
            due = Kit.inTurn(due, round);
            long x = key;
            while (pages.size() < PAGES_PER_MIB * mebibytes) {
                long[] page = new long[PAGE_WORDS];
                for (int i = 0; isDense && i < PAGE_WORDS; i++) {
                    page[i] = x = Kit.mix(x);
                }
                pages.add(page);
            }
            x = Idem.task(Errand::run, new Errand(x, work)).get();
            for (int i = 0; i < PAGES_PER_MIB; i++) {
                x = pages.get(Kit.below(x, pages.size()))[Kit.below(x + 1, PAGE_WORDS)] += Kit.mix(x);
            }
            return Future.of(x);
        }
    }

    record Tour(long seed, int rounds, List<Depot> depots, Publisher results) implements Inspector {
        @Override
        public void tour() {
            long key = seed;
            for (int round = 0; round < rounds; round++) {
                List<Future<Long>> counts = new ArrayList<>();
                for (Depot depot : depots) {
                    counts.add(depot.count(round, key++));
                }
                for (Future<Long> count : counts) {
                    key = Kit.mix(key + count.get());
                }
                results.publish("round-" + round, Kit.result(key));
            }
        }
    }

    @Override
    public void wire(Wiring w) {
        List<Depot> depots = new ArrayList<>();
        for (int i = 0; i < Kit.setting(w, "depots"); i++) {
            var stock = new Stock(Kit.setting(w, "mebibytes"), Kit.setting(w, "dense") == 1, Kit.setting(w, "work"));
            depots.add(w.create("depot-" + i, Depot.class, stock));
        }
        w.create("inspector", Inspector.class, new Tour(Kit.setting(w, "seed"), Kit.setting(w, "rounds"), depots, w.publisher("round-*"))).tour();
    }
}
