package idem.examples.turns;

import idem.api.Future;
import idem.api.Program;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/** One object calls another {@code rounds} times, and waits for each reply. That takes {@code work} steps to make. */
public final class Rally implements Program {
    public interface Caller {
        void play();
    }

    public interface Callee {
        Future<Long> answer(long question);
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "rounds", "work");
        var logbook = new Logbook(wiring.publisher(Logbook.NAMES), sizes.getLong("rounds", 1, 10_000));
        Callee callee = wiring.create("callee", Callee.class, new Wall(sizes.get("work", 1, 1)));
        wiring.create("caller", Caller.class, new Player(callee, logbook)).play();
    }

    private record Player(Callee callee, Logbook logbook) implements Caller {
        @Override
        public void play() {
            long value = 0;
            for (long round = 1; round <= logbook.rounds(); round++) {
                value = callee.answer(value + round).get();
                logbook.note(round, value);
            }
        }
    }

    private static final class Wall implements Callee {
        private final int work;
        private long state;

        Wall(int work) {
            this.work = work;
        }

        @Override
        public Future<Long> answer(long question) {
            state = Scramble.mix(state ^ question, work);
            return Future.of(state);
        }
    }
}
