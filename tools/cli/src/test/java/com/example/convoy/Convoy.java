package com.example.convoy;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Lorries go round a ring of depots, which hold 40 MiB in all. Small nodes must share them, so every lap crosses. */
public final class Convoy implements Program {
    private static final int DEPOTS = 10;
    private static final int LORRIES = 8;
    private static final int SHELVES = (4 << 20) / Long.BYTES;
    private static final int LAPS = 6000;
    private static final int LAPS_PER_REPORT = 25;

    public interface Depot {
        void unload(int lorry, int lap, long cargo);
    }

    @Override
    public void wire(Wiring wiring) {
        List<Depot> ring = new ArrayList<>();
        for (int id = 0; id < DEPOTS; id++) {
            ring.add(wiring.declare("depot-" + id, Depot.class));
        }
        for (int id = 0; id < DEPOTS; id++) {
            wiring.define(ring.get(id), new Shed(id, ring.get((id + 1) % DEPOTS), wiring.publisher(id + "-*.txt")));
        }
        for (int lorry = 0; lorry < LORRIES; lorry++) {
            ring.getFirst().unload(lorry, 0, 1);
        }
    }

    private static final class Shed implements Depot {
        private final int id;
        private final Depot next;
        private final Publisher results;
        private final long[] shelves = new long[SHELVES];

        Shed(int id, Depot next, Publisher results) {
            this.id = id;
            this.next = next;
            this.results = results;
        }

        @Override
        public void unload(int lorry, int lap, long cargo) {
            long stock = 31 * shelves[lap % 100] + cargo + id;
            shelves[lap % 100] = stock;
            if (id == 0 && lorry == 0 && lap % LAPS_PER_REPORT == 0) {
                results.publish(id + "-" + lap + ".txt", Long.toString(stock));
            }
            if (lap < LAPS) {
                next.unload(lorry, id == DEPOTS - 1 ? lap + 1 : lap, stock);
            }
        }
    }
}
