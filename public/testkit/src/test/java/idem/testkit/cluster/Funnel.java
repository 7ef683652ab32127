package idem.testkit.cluster;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Rounds of many senders into sums, of which one is far the largest, and then into a total, which seeds the round after next. */
public final class Funnel implements Program {
    private static final int ROUNDS = 60;
    private static final int DEALERS = 150;
    private static final int WORKERS_PER_DEALER = 3;
    private static final int SUMS = 120;

    public interface Source {
        void run();
    }

    public interface Stage {
        void open(int round, Future<Long> seed);
    }

    public interface Sum extends Merged {
        void add(int round, long amount);
    }

    public interface Total {
        Future<Long> seed(int round);

        void add(long amount);
    }

    @Override
    public void wire(Wiring wiring) {
        Source source = wiring.declare("source", Source.class);
        Total total = wiring.declare("total", Total.class);
        List<Sum> sums = new ArrayList<>();
        List<Sender> senders = new ArrayList<>();
        for (int sum = 0; sum < SUMS; sum++) {
            sums.add(wiring.declare("sum-" + sum, Sum.class));
            senders.add(wiring.sender(sums.get(sum)));
        }
        int[] feeders = new int[SUMS];
        List<Stage> dealers = new ArrayList<>();
        for (int dealer = 0; dealer < DEALERS; dealer++) {
            List<Stage> workers = new ArrayList<>();
            for (int i = 0; i < WORKERS_PER_DEALER; i++) {
                int id = dealer * WORKERS_PER_DEALER + i;
                int sum = i == 0 ? 0 : 1 + id % (SUMS - 1);
                feeders[sum]++;
                workers.add(wiring.create("worker-" + id, Stage.class, new Worker(id, sums.get(sum))));
            }
            dealers.add(wiring.create("dealer-" + dealer, Stage.class, new Dealer(workers)));
        }
        for (int sum = 0; sum < SUMS; sum++) {
            wiring.define(sums.get(sum), new Adder(feeders[sum], total));
        }
        wiring.define(total, new Auditor(wiring.sender(source), senders, wiring.publisher("round-*")));
        wiring.define(source, new Pacer(dealers, total));
        source.run();
    }

    private record Pacer(List<Stage> dealers, Total total) implements Source {
        @Override
        public void run() {
            Future<Long> previous = Future.of(0L);
            for (int round = 0; round < ROUNDS + 2; round++) {
                Future<Long> seed = total.seed(round);
                for (int i = 0; round < ROUNDS && i < dealers.size(); i++) {
                    dealers.get(i).open(round, seed);
                }
                var _ = previous.get();
                previous = seed;
            }
        }
    }

    private record Dealer(List<Stage> workers) implements Stage {
        @Override
        public void open(int round, Future<Long> seed) {
            for (Stage worker : workers) {
                worker.open(round, seed);
            }
        }
    }

    private record Worker(int id, Sum sum) implements Stage {
        @Override
        public void open(int round, Future<Long> seed) {
            sum.add(round, id + seed.get());
            sum.mark(round + 1);
        }
    }

    private static final class Adder implements Sum {
        private final int feeders;
        private final Total total;
        private int count;
        private long hash;

        Adder(int feeders, Total total) {
            this.feeders = feeders;
            this.total = total;
        }

        @Override
        public void add(int round, long amount) {
            hash = 31 * hash + amount;
            if (++count % feeders == 0) {
                total.add(hash);
            }
        }
    }

    private static final class Auditor implements Total, Selective {
        private final Sender source;
        private final List<Sender> sums;
        private final Publisher results;
        private long hash;

        Auditor(Sender source, List<Sender> sums, Publisher results) {
            this.source = source;
            this.sums = sums;
            this.results = results;
        }

        @Override
        public Sender nextSender() {
            return source;
        }

        @Override
        public Future<Long> seed(int round) {
            if (round >= 2) {
                for (Sender sum : sums) {
                    Idem.serve(sum);
                }
                results.publish("round-" + (round - 2), Long.toString(hash));
            }
            return Future.of(hash);
        }

        @Override
        public void add(long amount) {
            hash = 31 * hash + amount;
        }
    }
}
