package probe;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/**
 * One boat goes round a ring of sluices for long enough to gather. Then two sluices flood, each in one request. A heap
 * of 512 MiB has room for one flood, but not for two. There are fewer sluices than nodes, so a run that is spread has
 * them apart, unless most nodes are down or another run floods too.
 *
 * <p>Nothing gives warning of the floods: the sluice before holds up any checkpoint, and they come just after it.
 */
public final class Sluices implements Program {
    private static final int SLUICES = 12;
    private static final int FLOODS = 2;
    private static final int LAPS_PER_REPORT = 100;
    private static final int LEAST_CALM_REPORTS = 30;
    private static final int STIRS_PER_PASSAGE = 30_000;

    /** More than the young generation holds, and more than half of the old one. */
    static final int FLOOD_WORDS = (190 << 20) / Long.BYTES;

    /** Garbage that the floods find in the heap. */
    private static final int SPRAY_WORDS = (31 << 20) / Long.BYTES;

    /** About 0.2 s, in which a call for checkpoints may arrive. */
    private static final int STIRS_PER_SPRAY = 80_000_000;

    public interface Sluice {
        void pass(long lap, long load);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        List<Sluice> ring = new ArrayList<>();
        for (int i = 0; i < SLUICES; i++) {
            ring.add(wiring.declare("sluice-" + i, Sluice.class));
        }
        Publisher results = wiring.publisher("sluice-0.*");
        wiring.define(ring.getFirst(), new Head(terms, ring.get(1), results));
        for (int i = 1; i < SLUICES; i++) {
            wiring.define(ring.get(i), new Basin(i <= FLOODS ? lapOfFloods(terms) : -1, ring.get((i + 1) % SLUICES)));
        }
        ring.getFirst().pass(0, terms.seed());
    }

    private static long lapOfFloods(Terms terms) {
        return (long) LAPS_PER_REPORT * (LEAST_CALM_REPORTS + terms.scale());
    }

    private static final class Head implements Sluice {
        private final Terms terms;
        private final Sluice next;
        private final Publisher results;
        private long laps;

        Head(Terms terms, Sluice next, Publisher results) {
            this.terms = terms;
            this.next = next;
            this.results = results;
        }

        @Override
        public void pass(long lap, long load) {
            Terms.requireTurn(lap, laps++);
            if (laps % LAPS_PER_REPORT == 0) {
                terms.publish(results, "sluice-0." + laps, Long.toString(load));
            }
            if (laps < lapOfFloods(terms) + 2 * LAPS_PER_REPORT) {
                next.pass(laps, laps == lapOfFloods(terms) ? new Spray(load).load : load);
            }
        }
    }

    /** A constructor can't be suspended, so no shard of a one-core node takes its snapshot until this one returns. */
    private static final class Spray {
        final long load;

        Spray(long before) {
            long[] drops = new long[SPRAY_WORDS];
            long stirred = before;
            for (int i = 0; i < STIRS_PER_SPRAY; i++) {
                stirred = Terms.stir(stirred, i);
                drops[i % SPRAY_WORDS] = stirred;
            }
            load = drops[Math.floorMod(stirred, SPRAY_WORDS)];
        }
    }

    private static final class Basin implements Sluice {
        private final long lapOfFlood;
        private final Sluice next;
        private long[] water = new long[16];
        private long laps;

        Basin(long lapOfFlood, Sluice next) {
            this.lapOfFlood = lapOfFlood;
            this.next = next;
        }

        @Override
        public void pass(long lap, long load) {
            Terms.requireTurn(lap, ++laps);
            if (lap == lapOfFlood) {
                water = new long[FLOOD_WORDS];
            }
            int place = water.length - 1 - Math.floorMod(load, 16);
            long level = water[place];
            for (int i = 0; i < STIRS_PER_PASSAGE; i++) {
                level = Terms.stir(level, load);
            }
            water[place] = level;
            next.pass(lap, level);
        }
    }
}
