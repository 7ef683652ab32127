package probe;

import idem.api.*;
import java.util.function.Supplier;

/**
 * Waits in the middle of its methods, serves other requests there, and publishes whatever exception reaches it. So it
 * shows what a move, a cancel or another run has left on a worker. With a doom it runs out of memory or stack half way,
 * or loops for ever.
 */
public final class Serving implements Program {
    private static final int ORDERS = 300;
    private static final int MEMORY = 1;
    private static final int STACK = 2;
    private static final int ENDLESS = 3;

    interface Till {
        Future<Long> close(int day);

        Future<Long> closeAgain();

        void ring(long price, int doom);
    }

    interface Job {
        void run();
    }

    static final class Nest {
        final Nest inner;

        Nest(int depth) {
            Idem.task(text -> text.length(), "nest");
            inner = new Nest(depth + 1);
        }
    }

    static final class Cashier implements Till, Selective {
        final Sender owner;
        final Sender queue;
        final int work;
        long takings;

        Cashier(Sender owner, Sender queue, int work) {
            this.owner = owner;
            this.queue = queue;
            this.work = work;
        }

        @Override
        public Sender nextSender() {
            return owner;
        }

        @Override
        public Future<Long> close(int day) {
            long opening = takings;
            serveQueue();
            return Future.of(takings - opening + day);
        }

        @Override
        public Future<Long> closeAgain() {
            serveQueue();
            return Future.of(takings);
        }

        private void serveQueue() {
            for (int i = 0; i < ORDERS; i++) {
                Idem.serve(queue);
            }
        }

        @Override
        public void ring(long price, int doom) {
            for (int i = 0; i < 20; i++) {
                price = Kit.spin(price, work);
            }
            takings += price;
            if (doom == MEMORY) {
                takings += new long[1 << 30].length;
            } else if (doom == STACK) {
                takings += new Nest(0).inner == null ? 0 : 1;
            }
            while (doom == ENDLESS) {
                takings = Kit.mix(takings);
            }
        }
    }

    static long descend(int depth, Future<Long> bottom) {
        return depth == 0 ? bottom.get() : Kit.mix(descend(depth - 1, bottom));
    }

    static String attempt(Supplier<Long> takings) {
        try {
            return takings.get() + "\n";
        } catch (RuntimeException e) {
            return "caught " + e + "\n";
        }
    }

    @Override
    public void wire(Wiring w) {
        int days = Kit.setting(w, "days");
        int depth = Kit.setting(w, "depth");
        for (int i = 0; i < Kit.setting(w, "tills"); i++) {
            String name = "till-" + i;
            long seed = Kit.setting(w, "seed") + i;
            int doom = i == 0 ? Kit.setting(w, "doom") : 0;
            Till till = w.declare(name, Till.class);
            Publisher results = w.publisher(name + "-*");
            Job queue = w.create("queue-" + i, Job.class, () -> {
                for (int n = 0; n < days * ORDERS; n++) {
                    till.ring(seed * n, n == days / 2 * ORDERS + ORDERS - 1 ? doom : 0);
                }
            });
            Job owner = w.create("owner-" + i, Job.class, () -> {
                for (int day = 0; day < days; day++) {
                    Future<Long> takings = day % 2 == 0 ? till.close(day) : till.closeAgain();
                    results.publish(name + "-" + day, attempt(() -> descend(depth, takings)));
                }
            });
            w.define(till, new Cashier(w.sender(owner), w.sender(queue), Kit.setting(w, "work")));
            queue.run();
            owner.run();
        }
    }
}
