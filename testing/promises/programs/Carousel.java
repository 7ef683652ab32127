package probe;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Wiring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A few parcels go round a ring of stations. Each station swaps the futures in a parcel for those of its children, some
 * of which fail, and reads the ones that it took many laps later: long after their homes last heard of them.
 */
public final class Carousel implements Program {
    private static final int PARCELS = 3;
    private static final int LAPS_PER_REPORT = 12;

    public record Parcel(long number, long hash, List<Future<Long>> tickets) {}

    public interface Station {
        void take(Parcel parcel);
    }

    public interface Clerk {
        Future<Long> stamp(int depth);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        List<Station> ring = new ArrayList<>();
        for (int i = 0; i < terms.draw(1, 12, 36); i++) {
            ring.add(wiring.declare("station-" + i, Station.class));
        }
        for (int i = 0; i < ring.size(); i++) {
            Station next = ring.get((i + 1) % ring.size());
            Publisher results = wiring.publisher("station-" + i + ".*");
            wiring.define(ring.get(i), new Platform(terms, i, i == ring.size() - 1, next, results));
        }
        for (int number = 0; number < PARCELS; number++) {
            ring.getFirst().take(new Parcel(number, terms.seed(), List.of()));
        }
    }

    private static final class Platform implements Station {
        private final Terms terms;
        private final int id;
        private final boolean endsLap;
        private final Station next;
        private final Publisher results;
        private final Deque<Future<Long>> kept = new ArrayDeque<>();
        private long due;
        private long hash;

        Platform(Terms terms, int id, boolean endsLap, Station next, Publisher results) {
            this.terms = terms;
            this.id = id;
            this.endsLap = endsLap;
            this.next = next;
            this.results = results;
        }

        @Override
        public void take(Parcel parcel) {
            Terms.requireTurn(parcel.number(), due++);
            hash = Terms.stir(hash, parcel.hash());
            List<Future<Long>> tickets = new ArrayList<>(parcel.tickets());
            tickets.add(Idem.spawn(Clerk.class, Desk::new, hash).stamp(Math.floorMod(hash, 3)));
            if (tickets.size() > 3) {
                kept.addLast(tickets.removeFirst());
            }
            while (kept.size() > 20 * (id % 4)) {
                read(kept.removeFirst());
            }
            if (id % 6 == 0 && due % (LAPS_PER_REPORT * PARCELS) == 0) {
                // Some reports are large enough to be stored in several pieces.
                int lines = hash % 41 == 0 ? 120_000 : 1;
                terms.publish(results, "station-" + id + "." + due, (hash + "\n").repeat(lines));
            }
            if (due <= 12L * PARCELS * terms.scale()) {
                next.take(new Parcel(parcel.number() + (endsLap ? PARCELS : 0), hash, tickets));
            }
        }

        private void read(Future<Long> ticket) {
            try {
                hash = Terms.stir(hash, ticket.get());
            } catch (RequestFailedException e) {
                hash = Terms.stir(hash, e.detail().hashCode());
            }
        }
    }

    private record Desk(Long ink) implements Clerk {
        @Override
        public Future<Long> stamp(int depth) {
            if (ink % 11 == 0) {
                throw new IllegalArgumentException("smudged " + ink);
            }
            long next = Terms.stir(ink, depth);
            return depth == 0
                    ? Future.of(next)
                    : Idem.spawn(Clerk.class, Desk::new, next).stamp(depth - 1);
        }
    }
}
