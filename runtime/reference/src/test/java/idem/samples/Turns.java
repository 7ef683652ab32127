package idem.samples;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Sizes;

/** Adds two numbers, starting with the sender that the setting {@code first} names. */
public final class Turns implements Program {
    public interface Adder {
        Future<Integer> add(int amount);
    }

    static final class TurnTaker implements Adder, Selective {
        private final Publisher results;
        private int turn;
        private int sum;

        TurnTaker(Publisher results, int first) {
            this.results = results;
            this.turn = first;
        }

        @Override
        public Future<Integer> add(int amount) {
            sum += amount;
            if (sum > amount) {
                results.publish("sum", Integer.toString(sum));
            }
            return Future.of(sum);
        }

        @Override
        public Sender nextSender() {
            return new Sender(turn++ % 2);
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Endings.Task left = wiring.declare("left", Endings.Task.class);
        Endings.Task right = wiring.declare("right", Endings.Task.class);
        int first = new Sizes(wiring.input(), "first").get("first", 0, 0);
        Adder adder = wiring.create("adder", Adder.class, new TurnTaker(wiring.publisher("sum"), first));
        wiring.define(left, () -> adder.add(3));
        wiring.define(right, () -> adder.add(4));
        left.run();
        right.run();
    }
}
