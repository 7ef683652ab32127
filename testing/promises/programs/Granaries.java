package probe;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/**
 * One cart goes round a ring of granaries, so the run only waits for packets, and seems fit for one node. In two runs
 * of three that misleads: the granaries together outgrow a node's heap, from the start or all at once later on. They stay
 * almost empty, so their checkpoints are tiny.
 */
public final class Granaries implements Program {
    private static final int GRANARIES = 48;
    private static final int LARGE_WORDS = 1_500_000;
    private static final int LAPS_PER_REPORT = 20;

    /** Without some work, a run would be over before a fault could find it on one node. */
    private static final int STIRS_PER_VISIT = 30_000;

    public interface Granary {
        void visit(long lap, long load);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        List<Granary> ring = new ArrayList<>();
        for (int i = 0; i < GRANARIES; i++) {
            ring.add(wiring.declare("granary-" + i, Granary.class));
        }
        for (int i = 0; i < GRANARIES; i++) {
            Publisher results = wiring.publisher("granary-" + i + ".*");
            wiring.define(ring.get(i), new Loft(terms, i, ring.get((i + 1) % GRANARIES), results));
        }
        ring.getFirst().visit(0, terms.seed());
    }

    private static final class Loft implements Granary {
        private final Terms terms;
        private final int id;
        private final Granary next;
        private final Publisher results;
        private final long laps;
        private final long lapOfGrowth;
        private long[] bins = new long[16];
        private long due;

        Loft(Terms terms, int id, Granary next, Publisher results) {
            this.terms = terms;
            this.id = id;
            this.next = next;
            this.results = results;
            int kind = terms.draw(0, 0, 2);
            long smallLaps = kind == 0 ? 0 : 6L * LAPS_PER_REPORT * terms.scale();
            laps = smallLaps + (kind == 2 ? 0 : (long) LAPS_PER_REPORT * terms.scale());
            lapOfGrowth = kind == 2 ? -1 : smallLaps;
        }

        @Override
        public void visit(long lap, long load) {
            Terms.requireTurn(lap, due++);
            if (lap == lapOfGrowth) {
                bins = new long[LARGE_WORDS];
            }
            int bin = bins.length - 1 - Math.floorMod(load, 16);
            long grain = bins[bin];
            for (int i = 0; i < STIRS_PER_VISIT; i++) {
                grain = Terms.stir(grain, load);
            }
            bins[bin] = grain;
            if (id == 0 && due % LAPS_PER_REPORT == 0) {
                terms.publish(results, "granary-0." + due, Long.toString(bins[bin]));
            }
            if (lap < laps) {
                next.visit(id == GRANARIES - 1 ? lap + 1 : lap, bins[bin]);
            }
        }
    }
}
