package idem.testkit.cluster;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Workload;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * {@link Periods} as the main job pipelines it. A catalogue hands out work many periods ahead, each with the future of an
 * index that depends on the period two before, so every node has long queues and subscriptions. The first book is a hub.
 */
public final class Pipeline implements Program {
    private static final int POLICIES_PER_NODE = 4;
    private static final int POLICIES_PER_REGION = 32;
    private static final int POLICIES_PER_BOOK = 16;
    private static final int LEAD_PERIODS = 32;
    private static final int LAG_PERIODS = 2;
    private static final int POLICY_TURNS = 200;
    private static final int HUB_TURNS = 600;
    private static final int PAYLOAD_LONGS = 500;

    public interface Source {
        void run();
    }

    public interface Stage {
        void open(int period, Future<Long> index);
    }

    public interface Work {
        void assess(int period, Future<Long> index, long[] events);
    }

    public interface Account extends Merged {
        void claim(int period, long[] losses);
    }

    public interface Indexer {
        Future<Long> index(int period);

        void total(long amount);
    }

    static Subject on(int nodes, int periods) {
        return on(nodes, periods, 0);
    }

    /** Unless the {@code lag} is 0, policies leave their work to tasks, and claim so many periods later. */
    static Subject on(int nodes, int periods, int lag) {
        return Workload.sized(Pipeline.class, "nodes=" + nodes, "periods=" + periods, "lag=" + lag)
                .subject();
    }

    @Override
    public void wire(Wiring wiring) {
        String[] cells = new String(wiring.input().bytes("settings.csv"), StandardCharsets.UTF_8)
                .replace('\n', ',')
                .split(",", -1);
        int policies = POLICIES_PER_NODE * Integer.parseInt(cells[3]) / POLICIES_PER_BOOK * POLICIES_PER_BOOK;
        int periods = Integer.parseInt(cells[5]);
        int lag = Integer.parseInt(cells[7]);
        Source catalogue = wiring.declare("catalogue", Source.class);
        Indexer group = wiring.declare("group", Indexer.class);
        List<Account> books = new ArrayList<>();
        Sender[] senders = new Sender[policies / POLICIES_PER_BOOK];
        for (int book = 0; book < senders.length; book++) {
            books.add(wiring.create("book-" + book, Account.class, new Book(book == 0 ? HUB_TURNS : 1, group)));
            senders[book] = wiring.sender(books.get(book));
        }
        wiring.define(group, new Group(wiring.sender(catalogue), senders, wiring.publisher("period-*")));
        List<Stage> regions = new ArrayList<>();
        List<Work> region = new ArrayList<>();
        for (int policy = 0; policy < policies; policy++) {
            Account book = books.get(policy % books.size());
            Work work = lag == 0 ? new Policy(book) : new LaggingPolicy(book, lag, periods, new ArrayDeque<>());
            region.add(wiring.create("policy-" + policy, Work.class, work));
            if (region.size() == POLICIES_PER_REGION || policy == policies - 1) {
                regions.add(wiring.create("region-" + regions.size(), Stage.class, new Region(region)));
                region = new ArrayList<>();
            }
        }
        wiring.define(catalogue, new Catalogue(periods, regions, group));
        catalogue.run();
    }

    /** Only a loop that has another inside it looks at the clock. */
    private static long compute(long seed, int turns) {
        long value = seed;
        for (int turn = 0; turn < turns; turn++) {
            for (int i = 0; i < 2; i++) {
                value = value * 0x9E3779B97F4A7C15L + i;
            }
        }
        return value;
    }

    private static long[] payload(long seed) {
        long[] values = new long[PAYLOAD_LONGS];
        for (int i = 0; i < values.length; i++) {
            values[i] = (seed + i) * 0x9E3779B97F4A7C15L;
        }
        return values;
    }

    private record Catalogue(int periods, List<Stage> regions, Indexer group) implements Source {
        @Override
        public void run() {
            List<Future<Long>> unawaited = new ArrayList<>();
            for (int period = 0; period < periods + LAG_PERIODS; period++) {
                Future<Long> index = group.index(period);
                unawaited.add(index);
                if (unawaited.size() > LEAD_PERIODS) {
                    var _ = unawaited.remove(0).get();
                }
                for (int i = 0; period < periods && i < regions.size(); i++) {
                    regions.get(i).open(period, index);
                }
            }
        }
    }

    private record Region(List<Work> policies) implements Stage {
        @Override
        public void open(int period, Future<Long> index) {
            long[] events = payload(period);
            for (Work policy : policies) {
                policy.assess(period, index, events);
            }
        }
    }

    private record Policy(Account book) implements Work {
        @Override
        public void assess(int period, Future<Long> index, long[] events) {
            long damage = compute(events[1], POLICY_TURNS);
            book.claim(period, payload(damage + index.get()));
            book.mark(period + 1);
        }
    }

    private record Unclaimed(int period, Future<Long> index, Future<Long> damage) {}

    private record LaggingPolicy(Account book, int lag, int periods, Queue<Unclaimed> unclaimed) implements Work {
        @Override
        public void assess(int period, Future<Long> index, long[] events) {
            unclaimed.add(new Unclaimed(period, index, Idem.task(seed -> compute(seed, POLICY_TURNS), events[1])));
            while (unclaimed.size() > (period == periods - 1 ? 0 : lag)) {
                Unclaimed oldest = unclaimed.remove();
                long factor = oldest.index().get();
                book.claim(oldest.period(), payload(oldest.damage().get() + factor));
                book.mark(oldest.period() + 1);
            }
        }
    }

    private static final class Book implements Account {
        private final int turns;
        private final Indexer group;
        private int claims;
        private long total;

        Book(int turns, Indexer group) {
            this.turns = turns;
            this.group = group;
        }

        @Override
        public void claim(int period, long[] losses) {
            total = 31 * total + losses[1];
            if (++claims % POLICIES_PER_BOOK == 0) {
                group.total(compute(total, turns));
            }
        }
    }

    private static final class Group implements Indexer, Selective {
        private final Sender catalogue;
        private final Sender[] books;
        private final Publisher results;
        private long sum;

        Group(Sender catalogue, Sender[] books, Publisher results) {
            this.catalogue = catalogue;
            this.books = books;
            this.results = results;
        }

        @Override
        public Sender nextSender() {
            return catalogue;
        }

        @Override
        public Future<Long> index(int period) {
            if (period >= LAG_PERIODS) {
                for (Sender book : books) {
                    Idem.serve(book);
                }
                results.publish("period-" + (period - LAG_PERIODS), Long.toString(sum));
            }
            return Future.of(sum);
        }

        @Override
        public void total(long amount) {
            sum = 31 * sum + amount;
        }
    }
}
