package idem.bench.jobs;

import idem.api.Program;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** A program that passes the check and never ends. It has enough objects to trouble every node of a small cluster. */
public abstract class BadNeighbour implements Program {
    private static final int OBJECTS = 64;

    public interface Nuisance {
        void start();
    }

    /** Loops for ever, without sending or waiting. */
    public static final class Looping extends BadNeighbour {
        @Override
        Nuisance nuisance() {
            return () -> {
                long state = 1;
                while (state != 0) {
                    state = state * 3 | 1;
                }
            };
        }
    }

    /** Keeps all the memory that it can get. */
    public static final class Hoarding extends BadNeighbour {
        @Override
        Nuisance nuisance() {
            return () -> {
                List<long[]> hoard = new ArrayList<>();
                while (hoard.size() < Integer.MAX_VALUE) {
                    hoard.add(new long[1_000]);
                }
            };
        }
    }

    abstract Nuisance nuisance();

    @Override
    public void wire(Wiring wiring) {
        for (int i = 0; i < OBJECTS; i++) {
            wiring.create("nuisance-" + i, Nuisance.class, nuisance()).start();
        }
    }
}
