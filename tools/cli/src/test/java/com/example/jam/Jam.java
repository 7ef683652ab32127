package com.example.jam;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Sender;
import idem.api.Wiring;

/** Never ends, and has an object that is stopped in each way that there is. Tests find lines by their comments. */
public final class Jam implements Program {
    public static final String MARKUP = "<img src=x id=injected>";

    public interface Task {
        void start();
    }

    public interface Oracle {
        Future<Long> answer();
    }

    public interface Sink {
        void take(long value);
    }

    static final class Spinner implements Oracle {
        @Override
        public Future<Long> answer() {
            long state = 1;
            while (state != 0) {
                state = (state * 31) | 1;
            }
            return Future.of(state);
        }
    }

    record Asker(Oracle oracle) implements Task {
        @Override
        public void start() {
            var _ = oracle.answer().get(); // awaits a future
        }
    }

    record Clogged(Sender mute) implements Sink {
        @Override
        public void take(long value) {
            Idem.serve(mute); // awaits a sender
        }
    }

    record Flooder(Sink sink) implements Task {
        @Override
        public void start() {
            for (long value = 0; value >= 0; value++) {
                sink.take(value);
            }
        }
    }

    record Faulty(Publisher results) implements Task {
        @Override
        public void start() {
            results.publish("page.html", MARKUP);
            throw new IllegalStateException(MARKUP + "\u001b[2J"); // halts
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Oracle spinner = wiring.create("spinner", Oracle.class, new Spinner());
        Task mute = wiring.create("mute", Task.class, () -> {});
        Sink clogged = wiring.create("clogged", Sink.class, new Clogged(wiring.sender(mute)));
        wiring.create("asker", Task.class, new Asker(spinner)).start();
        wiring.create("flooder", Task.class, new Flooder(clogged)).start();
        wiring.create("faulty", Task.class, new Faulty(wiring.publisher("page.html")))
                .start();
    }
}
