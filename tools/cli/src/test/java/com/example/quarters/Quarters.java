package com.example.quarters;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;

/** Logs and publishes for some seconds, and then halts. */
public final class Quarters implements Program {
    public static final String MARKUP = "<img src=x id=injected>";
    public static final int COUNT = 60;

    public interface Books {
        void close();
    }

    record Clerk(Publisher results) implements Books {
        @Override
        public void close() {
            long state = 1;
            for (int quarter = 1; quarter <= COUNT; quarter++) {
                for (int i = 0; i < 100_000_000; i++) {
                    state = state * 31 + (state >>> 7);
                }
                System.out.println("closed " + quarter + " " + MARKUP);
                results.publish("quarter-" + quarter, Long.toString(state));
            }
            throw new IllegalStateException("unbalanced " + MARKUP);
        }
    }

    @Override
    public void wire(Wiring wiring) {
        wiring.create("clerk", Books.class, new Clerk(wiring.publisher("quarter-*")))
                .close();
    }
}
