package idem.examples.stencil;

import idem.api.Merged;
import idem.api.Program;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/**
 * Spreads heat over a torus of {@code width} by {@code height} cells for {@code steps} steps, and publishes the grid
 * after every {@code report_every} steps and after the last.
 */
public final class Stencil implements Program {
    public interface Cell {
        void run(int steps, int reportEvery);

        void neighbourHas(double heat);
    }

    public interface Observer extends Merged {
        void observe(int step, double heat);
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "width", "height", "steps", "report_every");
        int width = sizes.get("width", 3, 12);
        int height = sizes.get("height", 3, 12);
        int steps = sizes.get("steps", 1, 200);
        int reportEvery = sizes.get("report_every", 1, Math.max(1, steps / 10));

        Cell[] cells = new Cell[Math.multiplyExact(width, height)];
        for (int i = 0; i < cells.length; i++) {
            cells[i] = wiring.declare("cell-" + i % width + "-" + i / width, Cell.class);
        }
        Observer observer = wiring.create(
                "observer", Observer.class, new GridObserver(wiring.publisher("step-*.csv"), width, cells.length));
        for (int i = 0; i < cells.length; i++) {
            int x = i % width;
            Cell[] neighbours = {
                cells[(i + cells.length - width) % cells.length],
                cells[i - x + (x + width - 1) % width],
                cells[i - x + (x + 1) % width],
                cells[(i + width) % cells.length]
            };
            Sender[] senders = new Sender[neighbours.length];
            for (int side = 0; side < senders.length; side++) {
                senders[side] = wiring.sender(neighbours[side]);
            }
            wiring.define(cells[i], new HeatCell(neighbours, senders, observer, (double) (Scramble.mix(i) >>> 54)));
            cells[i].run(steps, reportEvery);
        }
    }
}
