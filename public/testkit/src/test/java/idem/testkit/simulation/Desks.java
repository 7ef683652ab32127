package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;

/** Desks spend their time on requests that they serve from a helper method. Their bosses publish any failure. */
public final class Desks implements Program {
    private static final int ROUNDS = 12;
    private static final int ORDERS = 30;

    public interface Desk {
        Future<Long> round(int round);

        void order(int seed);
    }

    public interface Job {
        void run();
    }

    @Override
    public void wire(Wiring wiring) {
        for (int number = 0; number < 2; number++) {
            String name = "desk-" + number;
            Desk desk = wiring.declare(name, Desk.class);
            Publisher results = wiring.publisher(name + "-*");
            Job feeder = wiring.create("feeder-" + number, Job.class, () -> {
                for (int i = 0; i < ROUNDS * ORDERS; i++) {
                    desk.order(i);
                }
            });
            Job boss = wiring.create("boss-" + number, Job.class, () -> {
                for (int round = 0; round < ROUNDS; round++) {
                    results.publish(name + "-" + round, describe(desk.round(round)));
                }
            });
            wiring.define(desk, new Clerk(wiring.sender(boss), wiring.sender(feeder)));
            feeder.run();
            boss.run();
        }
    }

    private static String describe(Future<Long> total) {
        try {
            return "total " + total.get();
        } catch (RequestFailedException e) {
            return "no total: " + e.getMessage();
        }
    }

    private static final class Clerk implements Desk, Selective {
        private final Sender boss;
        private final Sender feeder;
        private long total;

        Clerk(Sender boss, Sender feeder) {
            this.boss = boss;
            this.feeder = feeder;
        }

        @Override
        public Sender nextSender() {
            return boss;
        }

        @Override
        public Future<Long> round(int round) {
            long before = total;
            serveOrders();
            return Future.of(total - before + round);
        }

        @Override
        public void order(int seed) {
            for (int i = 0; i < 100; i++) {
                for (int k = 0; k < 2; k++) {
                    total = 31 * total + seed;
                }
            }
        }

        private void serveOrders() {
            for (int i = 0; i < ORDERS; i++) {
                Idem.serve(feeder);
            }
        }
    }
}
