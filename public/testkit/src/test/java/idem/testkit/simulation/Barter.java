package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;

/** Two traders keep arrays from each other's workshop. Neither waits for its own, which may therefore be far behind. */
public final class Barter implements Program {
    static final int ROUNDS = 200;

    private static final int LENGTH = 1100;
    private static final int WORK = 100_000;

    public interface Workshop {
        Future<int[]> make(int round);
    }

    public interface Trader {
        void order();

        void take(int round, Future<int[]> goods);
    }

    @Override
    public void wire(Wiring wiring) {
        // In this order, each trader is in one shard with its workshop.
        Trader east = wiring.declare("east", Trader.class);
        Workshop eastern = wiring.create("east-workshop", Workshop.class, new Bench(1));
        Trader west = wiring.declare("west", Trader.class);
        Workshop western = wiring.create("west-workshop", Workshop.class, new Bench(-1));
        wiring.define(west, new Stall("west", western, east, wiring.publisher("west-*")));
        wiring.define(east, new Stall("east", eastern, west, wiring.publisher("east-*")));
        east.order();
        west.order();
    }

    private record Bench(Integer seed) implements Workshop {
        @Override
        public Future<int[]> make(int round) {
            int[] goods = new int[LENGTH];
            for (int i = 0; i < WORK; i++) {
                goods[0] = (int) Scramble.mix((long) goods[0] + seed + round);
            }
            return Future.of(goods);
        }
    }

    private static final class Stall implements Trader {
        private final String name;
        private final Workshop workshop;
        private final Trader other;
        private final Publisher results;
        private int[] latest = new int[1];

        Stall(String name, Workshop workshop, Trader other, Publisher results) {
            this.name = name;
            this.workshop = workshop;
            this.other = other;
            this.results = results;
        }

        @Override
        public void order() {
            for (int round = 0; round < ROUNDS; round++) {
                other.take(round, workshop.make(round));
            }
        }

        @Override
        public void take(int round, Future<int[]> goods) {
            int[] bought = goods.get();
            results.publish(name + "-" + round, Integer.toString(latest[0] + bought[0]));
            latest = bought;
        }
    }
}
