package idem.testkit.simulation;

import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.HashMap;
import java.util.Map;

/** One object with a map of rates, and a grid that each step replaces with the next. */
public final class Stepper implements Program {
    static final int GRID_BYTES = 1 << 20;
    private static final int GRIDS = 60;
    private static final int TURNS = 1000;

    public interface Model {
        void step(int step);
    }

    @Override
    public void wire(Wiring wiring) {
        int rates = new Sizes(wiring.input(), "rates").get("rates", 1, 1);
        wiring.create("model", Model.class, new Grid(rates, wiring.publisher("step-*")))
                .step(0);
    }

    private static final class Grid implements Model {
        private final Map<Integer, Long> rates = new HashMap<>();
        private final Publisher results;
        private long[] grid = {1};

        Grid(int count, Publisher results) {
            this.results = results;
            for (int i = 0; i < count; i++) {
                rates.put(i, 1000L + i);
            }
        }

        @Override
        public void step(int step) {
            long[] next = new long[GRID_BYTES / Long.BYTES];
            next[0] = grid[0];
            grid = next;
            for (int turn = 0; turn < TURNS; turn++) {
                for (int cell = 0; cell < 2; cell++) {
                    grid[cell] += rates.get(turn % rates.size());
                }
            }
            results.publish("step-" + step, Long.toString(grid[0]));
            if (step < GRIDS) {
                Idem.self(Model.class).step(step + 1);
            }
        }
    }
}
