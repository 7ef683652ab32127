package probe;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Two caravans go round a ring of inns that together hold much, though not too much for one node.
 * Now and then an inn waits for a child, so that it needs other links than those between neighbours.
 */
public final class Caravans implements Program {
    private static final int INNS = 48;
    private static final int VISITS_PER_ERRAND = 8;
    private static final int VISITS_PER_REPORT = 40;

    /** How many caravans go round, and how much each inn keeps. */
    record Size(int caravans, int cellarWords) {
        static final Size USUAL = new Size(2, 80_000);
    }

    public interface Inn {
        void lodge(long number, long load);
    }

    public interface Well {
        Future<Long> draw(long bucket);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        wire(wiring, terms, Size.USUAL, terms.scale(), Set.of());
    }

    /** The {@code flooded} inns each take much of a heap at once, two reports before the end. */
    static void wire(Wiring wiring, Terms terms, Size size, int reports, Set<Integer> flooded) {
        List<Inn> ring = new ArrayList<>();
        for (int i = 0; i < INNS; i++) {
            ring.add(wiring.declare("inn-" + i, Inn.class));
        }
        for (int i = 0; i < INNS; i++) {
            Publisher results = wiring.publisher("inn-" + i + ".*");
            wiring.define(
                    ring.get(i),
                    new Yard(terms, size, i, reports, flooded.contains(i), ring.get((i + 1) % INNS), results));
        }
        for (int number = 0; number < size.caravans(); number++) {
            ring.getFirst().lodge(number, terms.seed());
        }
    }

    private static final class Yard implements Inn {
        private final Terms terms;
        private final int id;
        private final long visits;
        private final boolean floods;
        private final Inn next;
        private final Publisher results;
        private final long[] cellar;
        private final int caravans;
        private long[] water = new long[1];
        private long due;

        Yard(Terms terms, Size size, int id, int reports, boolean floods, Inn next, Publisher results) {
            this.terms = terms;
            cellar = new long[size.cellarWords()];
            caravans = size.caravans();
            this.id = id;
            visits = (long) VISITS_PER_REPORT * reports;
            this.floods = floods;
            this.next = next;
            this.results = results;
        }

        @Override
        public void lodge(long number, long load) {
            Terms.requireTurn(number, due++);
            if (floods && due == visits - 2 * VISITS_PER_REPORT) {
                water = new long[Sluices.FLOOD_WORDS];
            }
            water[0] = load;
            int shelf = Math.floorMod(load, 64) * (cellar.length / 64);
            long goods = Terms.stir(cellar[shelf], load);
            if ((due + id) % VISITS_PER_ERRAND == 0) {
                goods = Idem.spawn(Well.class, Shaft::new, load).draw(goods).get();
            }
            cellar[shelf] = goods;
            if (id % 12 == 0 && due % VISITS_PER_REPORT == 0) {
                terms.publish(results, "inn-" + id + "." + due, Long.toString(goods));
            }
            if (due <= visits) {
                next.lodge(number + (id == INNS - 1 ? caravans : 0), goods);
            }
        }
    }

    private record Shaft(Long level) implements Well {
        @Override
        public Future<Long> draw(long bucket) {
            return Future.of(Terms.stir(level, bucket));
        }
    }
}
