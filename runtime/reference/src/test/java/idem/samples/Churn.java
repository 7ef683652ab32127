package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;

/** Creates many children with a large state each, one after another, and lets go of each. */
public final class Churn implements Program {
    public interface Child {
        Future<Integer> size();
    }

    public interface Parent {
        void run();
    }

    record Heavy(long[] state) implements Child {
        @Override
        public Future<Integer> size() {
            return Future.of(state.length);
        }
    }

    /** Its children are so large that one collection must free them, with no time for a cleaner to run. */
    public static final class OfFewLargeChildren implements Program {
        @Override
        public void wire(Wiring wiring) {
            churn(wiring, 200, 2 << 20);
        }
    }

    @Override
    public void wire(Wiring wiring) {
        churn(wiring, 20_000, 2048);
    }

    private static void churn(Wiring wiring, int children, int longs) {
        wiring.create("parent", Parent.class, () -> {
                    for (int i = 0; i < children; i++) {
                        Idem.spawn(Child.class, (Integer size) -> new Heavy(new long[size]), longs)
                                .size()
                                .get();
                    }
                })
                .run();
    }
}
