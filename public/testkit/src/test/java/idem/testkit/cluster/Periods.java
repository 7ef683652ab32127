package idem.testkit.cluster;

import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Workload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The main job's shape, with as much work for each node whatever their number. In each period the regions set their policies
 * to work, the policies claim on books all over the cluster, and the group publishes the books' totals. The main job itself
 * won't do, since its sampling loop never looks at the clock, and so would take no virtual time.
 */
public final class Periods implements Program {
    private static final int POLICIES_PER_NODE = 4;
    private static final int POLICIES_PER_REGION = 32;
    private static final int BOOKS_PER_POLICY = 3;
    private static final int POLICIES_PER_BOOK = 16;
    private static final int TURNS = 150;

    public interface Stage {
        void open(int period, long index);
    }

    public interface Account extends Merged {
        void add(int period, long amount);
    }

    static Subject on(int nodes, int periods) {
        return on(nodes, periods, 1);
    }

    /** A result is its figure, repeated so many times. */
    static Subject on(int nodes, int periods, int repeats) {
        return Workload.sized(Periods.class, "nodes=" + nodes, "periods=" + periods, "repeats=" + repeats)
                .subject();
    }

    @Override
    public void wire(Wiring wiring) {
        String[] cells = new String(wiring.input().bytes("settings.csv"), StandardCharsets.UTF_8)
                .replace('\n', ',')
                .split(",", -1);
        int policies = POLICIES_PER_NODE * Integer.parseInt(cells[3]);
        Account group = wiring.declare("group", Account.class);
        int[] claimants = new int[Math.max(BOOKS_PER_POLICY, policies / POLICIES_PER_BOOK)];
        List<Account> books = new ArrayList<>();
        for (int book = 0; book < claimants.length; book++) {
            books.add(wiring.declare("book-" + book, Account.class));
        }
        List<Stage> regions = new ArrayList<>();
        List<Stage> region = new ArrayList<>();
        for (int policy = 0; policy < policies; policy++) {
            List<Account> own = new ArrayList<>();
            for (int i = 0; i < BOOKS_PER_POLICY; i++) {
                int book = (policy + i * (claimants.length / BOOKS_PER_POLICY)) % claimants.length;
                claimants[book]++;
                own.add(books.get(book));
            }
            region.add(wiring.create("policy-" + policy, Stage.class, new Policy(policy, own)));
            if (region.size() == POLICIES_PER_REGION || policy == policies - 1) {
                regions.add(wiring.create("region-" + regions.size(), Stage.class, new Region(region)));
                region = new ArrayList<>();
            }
        }
        for (int book = 0; book < claimants.length; book++) {
            wiring.define(books.get(book), new Book(claimants[book], group));
        }
        wiring.define(
                group,
                new Group(
                        books.size(),
                        Integer.parseInt(cells[5]),
                        Integer.parseInt(cells[7]),
                        regions,
                        wiring.publisher("period-*")));
        for (Stage each : regions) {
            each.open(0, 1);
        }
    }

    private record Region(List<Stage> policies) implements Stage {
        @Override
        public void open(int period, long index) {
            for (Stage policy : policies) {
                policy.open(period, index);
            }
        }
    }

    private record Policy(int id, List<Account> books) implements Stage {
        @Override
        public void open(int period, long index) {
            long loss = index + id;
            // Only a loop that has another inside it looks at the clock.
            for (int turn = 0; turn < TURNS; turn++) {
                for (int i = 0; i < 2; i++) {
                    loss = loss * 0x9E3779B97F4A7C15L + i;
                }
            }
            for (Account book : books) {
                book.add(period, loss);
                book.mark(period + 1);
            }
        }
    }

    private static final class Book implements Account {
        private final int claimants;
        private final Account group;
        private int claims;
        private long total;

        Book(int claimants, Account group) {
            this.claimants = claimants;
            this.group = group;
        }

        @Override
        public void add(int period, long amount) {
            total = 31 * total + amount;
            if (++claims % claimants == 0) {
                group.add(period, total);
                group.mark(period + 1);
            }
        }
    }

    private static final class Group implements Account {
        private final int books;
        private final int periods;
        private final int repeats;
        private final List<Stage> regions;
        private final Publisher results;
        private int totals;
        private long index;

        Group(int books, int periods, int repeats, List<Stage> regions, Publisher results) {
            this.repeats = repeats;
            this.books = books;
            this.periods = periods;
            this.regions = regions;
            this.results = results;
        }

        @Override
        public void add(int period, long amount) {
            index = 31 * index + amount;
            if (++totals % books == 0) {
                results.publish("period-" + period, Long.toString(index).repeat(repeats));
                for (int i = 0; period + 1 < periods && i < regions.size(); i++) {
                    regions.get(i).open(period + 1, index);
                }
            }
        }
    }
}
