package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import java.util.ArrayList;
import java.util.List;

/** An object starts a task at every beat of a clock, and reads none until the end. So its state grows with their futures. */
public final class Stockpile implements Program {
    private static final int TASKS = 1500;
    private static final int WORK = 2000;

    public interface Clock {
        Future<Integer> beat(int count);
    }

    public interface Keeper {
        void stock();
    }

    @Override
    public void wire(Wiring wiring) {
        Clock clock = wiring.create("clock", Clock.class, count -> Future.of(count + 1));
        wiring.create("keeper", Keeper.class, new Store(clock, wiring.publisher("sum")))
                .stock();
    }

    private static Long make(Long seed) {
        long made = seed;
        for (int i = 0; i < WORK; i++) {
            made = Scramble.mix(made + i);
        }
        return made;
    }

    private record Store(Clock clock, Publisher results) implements Keeper {
        @Override
        public void stock() {
            List<Future<Long>> stock = new ArrayList<>();
            for (int beats = 0; beats < TASKS; beats = clock.beat(beats).get()) {
                stock.add(Idem.task(Stockpile::make, (long) beats));
            }
            long sum = 0;
            for (Future<Long> item : stock) {
                sum = 31 * sum + item.get();
            }
            results.publish("sum", Long.toString(sum));
        }
    }
}
