package idem.examples.turns;

import idem.api.Program;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import org.jspecify.annotations.Nullable;

/** One token goes {@code rounds} times round a ring of {@code stations}, and each takes {@code work} steps over it. */
public final class Ring implements Program {
    public interface Station {
        void pass(long round, long token);
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "stations", "rounds", "work");
        Station[] ring = new Station[sizes.get("stations", 2, 16)];
        var logbook = new Logbook(wiring.publisher(Logbook.NAMES), sizes.getLong("rounds", 1, 1000));
        for (int i = 0; i < ring.length; i++) {
            ring[i] = wiring.declare("station-" + i, Station.class);
        }
        for (int i = 0; i < ring.length; i++) {
            int next = (i + 1) % ring.length;
            wiring.define(ring[i], new Runner(ring[next], sizes.get("work", 1, 1), next == 0 ? logbook : null));
        }
        ring[0].pass(1, 0);
    }

    private static final class Runner implements Station {
        private final Station next;
        private final int work;
        /** Only the last station has it, and counts the rounds. */
        private final @Nullable Logbook logbook;

        private long state;

        Runner(Station next, int work, @Nullable Logbook logbook) {
            this.next = next;
            this.work = work;
            this.logbook = logbook;
        }

        @Override
        public void pass(long round, long token) {
            state = Scramble.mix(state ^ token, work);
            if (logbook == null) {
                next.pass(round, state);
                return;
            }
            logbook.note(round, state);
            if (round < logbook.rounds()) {
                next.pass(round + 1, state);
            }
        }
    }
}
