package probe;

import idem.api.*;
import java.util.*;

/**
 * A graph in which an edit reaches few objects. Costly sources feed desks, two each. With {@code cyclic} each bids
 * at one hub instead, and uses its reply. A small edit of a source leaves the hub's replies alone, and a large one changes them
 * half way, after results have been saved.
 */
public final class Pricing implements Program {
    private static final int SOURCES = 48;
    private static final int DESKS = 24;
    private static final int ROUNDS = 12;

    interface Job {
        void run();
    }

    interface Desk extends Merged {
        void add(long key, long value);
    }

    interface Hub {
        Future<Long> bid(long amount);
    }

    record Source(int place, long seed, int work, long rise, List<Desk> desks, List<Hub> hubs) implements Job {
        @Override
        public void run() {
            long x = seed;
            for (int round = 0; round < ROUNDS; round++) {
                x = Kit.spin(x, work);
                long amount = 1000L * Kit.below(x, 1000) + (round < ROUNDS / 2 ? 0 : rise);
                for (Hub hub : hubs) {
                    x += hub.bid(amount).get();
                }
                for (Desk desk : desks) {
                    desk.add(1000L * round + place, x + amount);
                    desk.mark(1000L * (round + 1));
                }
            }
            desks.forEach(Desk::close);
        }
    }

    static final class Totals implements Desk {
        final String name;
        final int senders;
        final Publisher results;
        long served;
        long trail;

        Totals(String name, int senders, Publisher results) {
            this.name = name;
            this.senders = senders;
            this.results = results;
        }

        @Override
        public void add(long key, long value) {
            trail = Kit.mix(trail + key + value);
            if (++served % (ROUNDS / 2 * senders) == 0) {
                results.publish(name + "-" + served, trail + "\n");
            }
        }
    }

    static final class Market implements Hub, Selective {
        final List<Sender> bidders;
        final Publisher results;
        long served;
        long thousands;
        long exact;

        Market(List<Sender> bidders, Publisher results) {
            this.bidders = bidders;
            this.results = results;
        }

        @Override
        public Sender nextSender() {
            return bidders.get((int) (served % bidders.size()));
        }

        @Override
        public Future<Long> bid(long amount) {
            thousands += amount / 1000;
            exact += amount;
            if (++served % bidders.size() == 0) {
                results.publish("market-" + served, exact + "\n");
            }
            return Future.of(thousands);
        }
    }

    @Override
    public void wire(Wiring w) {
        int inserted = Kit.setting(w, "inserted");
        List<Hub> hubs = Kit.setting(w, "cyclic") == 1 ? List.of(w.declare("hub", Hub.class)) : List.of();
        List<Desk> desks = new ArrayList<>();
        for (int i = 0; i < DESKS && hubs.isEmpty(); i++) {
            String name = "desk-" + i;
            int senders = SOURCES / DESKS + (i == 0 ? inserted : 0);
            desks.add(w.create(name, Desk.class, new Totals(name, senders, w.publisher(name + "-*"))));
        }
        List<Sender> bidders = new ArrayList<>();
        // An inserted source comes first, so the ids of all the others shift.
        for (int i = -inserted; i < SOURCES; i++) {
            long rise = i == Kit.setting(w, "edited") ? Kit.setting(w, "rise") : 0;
            List<Desk> desk = hubs.isEmpty() ? List.of(desks.get(Math.max(0, i) % DESKS)) : List.of();
            Job source = w.create("source" + i, Job.class, new Source(i + 1, Kit.setting(w, "seed") + i, Kit.setting(w, "work"), rise, desk, hubs));
            bidders.add(w.sender(source));
            source.run();
        }
        for (Hub hub : hubs) {
            w.define(hub, new Market(bidders, w.publisher("market-*")));
        }
    }
}
