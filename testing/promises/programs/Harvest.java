package probe;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A farmer sends each season's weather, as a future, to fields of very different sizes, and stays a few seasons ahead of
 * the barn. Some fields are always sent the first season's future, and so seem to be behind however far ahead they are.
 * Now and then a field computes for a long time in one request.
 */
public final class Harvest implements Program {
    private static final int SEASONS_PER_REPORT = 10;
    private static final int STEPS_PER_ACRE = 8_000;
    private static final int STEPS_OF_A_FLOOD = 60_000_000;

    public interface Farmer {
        void farm();
    }

    public interface Sky {
        Future<Long> weather(int season);
    }

    public interface Field {
        void grow(int season, Future<Long> weather);

        void retire();
    }

    public interface Barn extends Merged {
        void store(int season, int field, long crop);

        Future<Long> count(int season);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        int fieldCount = terms.draw(1, 40, 160);
        Barn barn = wiring.create("barn", Barn.class, new Loft(terms, fieldCount, wiring.publisher("barn.*")));
        List<Field> fields = new ArrayList<>();
        for (int i = 0; i < fieldCount; i++) {
            // The large fields are neighbours, so that they share a few shards.
            int acres = i < fieldCount / 8 ? terms.draw(2 + i, 20, 60) : 1;
            fields.add(wiring.create("field-" + i, Field.class, new Plot(i, acres, barn)));
        }
        Sky sky = wiring.create("sky", Sky.class, season -> Future.of(Terms.stir(terms.seed(), season)));
        wiring.create("farmer", Farmer.class, new Tenant(terms, sky, fields, barn))
                .farm();
    }

    private record Tenant(Terms terms, Sky sky, List<Field> fields, Barn barn) implements Farmer {
        @Override
        public void farm() {
            int lead = terms.draw(0, 2, 12);
            Future<Long> first = sky.weather(0);
            Deque<Future<Long>> counts = new ArrayDeque<>();
            for (int season = 0; season < SEASONS_PER_REPORT * terms.scale(); season++) {
                Future<Long> weather = sky.weather(season);
                for (int i = 0; i < fields.size(); i++) {
                    fields.get(i).grow(season, i >= fields.size() * 7 / 8 ? first : weather);
                }
                counts.addLast(barn.count(season));
                barn.mark(season + 1);
                if (counts.size() > lead) {
                    var _ = counts.removeFirst().get();
                }
            }
            fields.forEach(Field::retire);
            barn.close();
        }
    }

    private static final class Plot implements Field {
        private final int id;
        private final int acres;
        private final Barn barn;
        private long due;
        private long soil;

        Plot(int id, int acres, Barn barn) {
            this.id = id;
            this.acres = acres;
            this.barn = barn;
        }

        @Override
        public void grow(int season, Future<Long> weather) {
            Terms.requireTurn(season, due++);
            long crop = Terms.stir(soil + id, weather.get());
            int steps = crop % 4_001 == 0 ? STEPS_OF_A_FLOOD : acres * STEPS_PER_ACRE;
            for (int step = 0; step < steps; step++) {
                crop = Terms.stir(crop, step);
            }
            soil = crop;
            barn.store(season, id, crop);
            barn.mark(season + 1);
        }

        @Override
        public void retire() {
            barn.close();
        }
    }

    private static final class Loft implements Barn {
        private final Terms terms;
        private final Publisher results;
        private final long[] due;
        private long hash;

        Loft(Terms terms, int fields, Publisher results) {
            this.terms = terms;
            this.results = results;
            this.due = new long[fields];
        }

        @Override
        public void store(int season, int field, long crop) {
            Terms.requireTurn(season, due[field]++);
            hash = Terms.stir(hash, crop);
        }

        @Override
        public Future<Long> count(int season) {
            if ((season + 1) % SEASONS_PER_REPORT == 0) {
                terms.publish(results, "barn." + season, Long.toString(hash));
            }
            return Future.of(hash);
        }
    }
}
