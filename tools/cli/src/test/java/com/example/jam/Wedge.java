package com.example.jam;

import idem.api.Program;
import idem.api.Wiring;
import java.util.List;

/** Loops for ever under a frame of the JDK's, where it can't be paused, so that its shard never answers. */
public final class Wedge implements Program {
    public interface Spinner {
        void start();
    }

    @Override
    public void wire(Wiring wiring) {
        wiring.create("wedged", Spinner.class, () -> List.of(1L).forEach(Wedge::spin))
                .start();
    }

    private static void spin(long seed) {
        long state = seed;
        while (state != 0) {
            state = (state * 31) | 1;
        }
    }
}
