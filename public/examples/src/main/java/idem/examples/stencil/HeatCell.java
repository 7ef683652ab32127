package idem.examples.stencil;

import idem.api.Idem;
import idem.api.Selective;
import idem.api.Sender;
import idem.examples.stencil.Stencil.Cell;
import idem.examples.stencil.Stencil.Observer;
import org.jspecify.annotations.Nullable;

/** A cell whose whole life is one call of {@link #run}. */
final class HeatCell implements Cell, Selective {
    private static final double CONDUCTIVITY = 0.01;

    private final Cell[] neighbours;
    private final Sender[] senders;
    private final Observer observer;
    private double heat;
    private double inflow;

    HeatCell(Cell[] neighbours, Sender[] senders, Observer observer, double heat) {
        this.neighbours = neighbours;
        this.senders = senders;
        this.observer = observer;
        this.heat = heat;
    }

    @Override
    public void run(int steps, int reportEvery) {
        for (int step = 1; step <= steps; step++) {
            for (Cell neighbour : neighbours) {
                neighbour.neighbourHas(heat);
            }
            inflow = 0;
            for (Sender sender : senders) {
                Idem.serve(sender);
            }
            heat += CONDUCTIVITY * inflow;
            if (step % reportEvery == 0 || step == steps) {
                observer.observe(step, heat);
                observer.mark(step + 1L);
            }
        }
    }

    @Override
    public void neighbourHas(double theirs) {
        inflow += theirs - heat;
    }

    /** Neighbours are served only inside {@link #run}. */
    @Override
    public @Nullable Sender nextSender() {
        return null;
    }
}
