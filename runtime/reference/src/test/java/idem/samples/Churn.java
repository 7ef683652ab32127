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

    @Override
    public void wire(Wiring wiring) {
        wiring.create("parent", Parent.class, () -> {
                    for (int i = 0; i < 20_000; i++) {
                        Idem.spawn(Child.class, (Integer size) -> new Heavy(new long[size]), 2048)
                                .size()
                                .get();
                    }
                })
                .run();
    }
}
