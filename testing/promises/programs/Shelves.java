package probe;

import idem.api.*;
import java.util.*;

/**
 * Passes sorted, enum and access-ordered collections through requests, replies, tasks and objects' state. Each holder
 * adds to them, and throws if one no longer finds or places its keys as its maker's did.
 */
public final class Shelves implements Program {
    private static final int MOST = 300;

    enum Floor { CELLAR, GROUND, FIRST, SECOND, ATTIC }

    record ByRemainder(int modulus) implements Comparator<Integer> {
        @Override
        public int compare(Integer a, Integer b) {
            return a % modulus != b % modulus ? a % modulus - b % modulus : a - b;
        }
    }

    record Stock(Map<String, Long> titles, Set<Integer> marks, Map<Long, Long> newest, Map<Floor, Long> floors, Map<Integer, Long> used) {}

    record Errand(Stock stock, long salt, int work) {}

    interface Keeper {
        Future<Stock> swap(Stock stock, long salt);
    }

    interface Job {
        void run();
    }

    static Stock empty() {
        Map<String, Long> titles = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        return new Stock(titles, new TreeSet<>(new ByRemainder(7)), new TreeMap<Long, Long>().descendingMap(),
                new EnumMap<>(Floor.class), new LinkedHashMap<>(16, 0.75f, true));
    }

    static <T> void requireOrder(Collection<T> keys, Comparator<? super T> order) {
        List<T> sorted = new ArrayList<>(keys);
        sorted.sort(order);
        require(sorted.equals(new ArrayList<>(keys)), "keys are out of order");
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise);
        }
    }

    static Stock added(Stock stock, long salt) {
        int key = Kit.below(salt, MOST);
        stock.titles().merge((salt % 2 == 0 ? "Title" : "tITLE") + key, salt, Long::sum);
        stock.marks().add(key);
        stock.newest().put((long) key, salt);
        stock.floors().merge(Floor.values()[key % 5], salt, Long::sum);
        stock.used().put(key, salt);
        require(stock.titles().containsKey("TITLE" + key), "a title is not found in capitals");
        requireOrder(stock.titles().keySet(), String.CASE_INSENSITIVE_ORDER);
        requireOrder(stock.marks(), new ByRemainder(7));
        requireOrder(stock.newest().keySet(), Comparator.reverseOrder());
        requireOrder(stock.floors().keySet(), Comparator.naturalOrder());
        require(new ArrayList<>(stock.used().keySet()).getLast() == key, "the key that was just used is not the last");
        return stock;
    }

    static final class Shelf implements Keeper {
        final int work;
        Stock kept = empty();

        Shelf(int work) {
            this.work = work;
        }

        @Override
        public Future<Stock> swap(Stock stock, long salt) {
            Stock old = kept;
            kept = added(stock, salt);
            return Idem.task(job -> added(job.stock(), Kit.spin(job.salt(), job.work())), new Errand(old, salt, work));
        }
    }

    @Override
    public void wire(Wiring w) {
        int rounds = Kit.setting(w, "rounds");
        for (int i = 0; i < Kit.setting(w, "shelves"); i++) {
            String name = "shelf-" + i;
            long seed = Kit.setting(w, "seed") + i;
            Keeper keeper = w.create(name, Keeper.class, new Shelf(Kit.setting(w, "work")));
            Publisher results = w.publisher(name + "-*");
            w.create("reader-" + i, Job.class, () -> {
                Stock stock = empty();
                for (int round = 1; round <= rounds; round++) {
                    long salt = Kit.mix(seed * round);
                    stock = added(keeper.swap(stock, salt).get(), Kit.mix(salt));
                    if (round % 100 == 0) {
                        results.publish(name + "-" + round, stock + "\n");
                    }
                }
            }).run();
        }
    }
}
