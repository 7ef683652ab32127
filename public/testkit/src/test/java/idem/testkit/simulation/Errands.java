package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** A token goes round a ring, whose stops each send a new child on an errand. So every shard has a part, but seldom the same. */
public final class Errands implements Program {
    private static final int STOPS = 24;
    private static final int LAPS = 1_000;
    private static final int LAPS_PER_REPORT = 50;

    public interface Stop {
        void take(long token);
    }

    public interface Runner {
        Future<Long> fetch(long token);
    }

    @Override
    public void wire(Wiring wiring) {
        List<Stop> ring = new ArrayList<>();
        for (int i = 0; i < STOPS; i++) {
            ring.add(wiring.declare("stop-" + i, Stop.class));
        }
        for (int i = 0; i < STOPS; i++) {
            wiring.define(ring.get(i), new Sender(i, ring.get((i + 1) % STOPS), wiring.publisher("stop-" + i + ".*")));
        }
        ring.getFirst().take(1);
    }

    private static final class Sender implements Stop {
        private final int id;
        private final Stop next;
        private final Publisher results;
        private int laps;

        Sender(int id, Stop next, Publisher results) {
            this.id = id;
            this.next = next;
            this.results = results;
        }

        @Override
        public void take(long token) {
            long fetched = Idem.spawn(Runner.class, Child::new, token).fetch(id).get();
            if (++laps % LAPS_PER_REPORT == 0 && id == 0) {
                results.publish("stop-0." + laps, Long.toString(fetched));
            }
            if (laps <= LAPS) {
                next.take(fetched);
            }
        }
    }

    private record Child(Long seed) implements Runner {
        @Override
        public Future<Long> fetch(long token) {
            return Future.of(31 * seed + token);
        }
    }
}
