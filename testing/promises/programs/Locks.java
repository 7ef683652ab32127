package probe;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/**
 * Rivers flood a keeper, which serves them by hand in long turns, so that flow control holds most of them back. The run
 * ends badly on purpose, with one object halted and another left waiting, and the report must be the reference's.
 */
public final class Locks implements Program {
    private static final int BOATS_PER_TURN = 150;

    public interface River {
        void flow();
    }

    public interface Keeper {
        void open();

        void pass(int river, long number, long[] cargo);

        Future<Long> toll(int river);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        for (int canal = 0; canal < terms.draw(1, 2, 4); canal++) {
            String name = "keeper-" + canal;
            Keeper keeper = wiring.declare(name, Keeper.class);
            List<Sender> rivers = new ArrayList<>();
            for (int i = 0; i < terms.draw(2 + canal, 2, 5); i++) {
                River river = wiring.create(name + "-river-" + i, River.class, new Current(terms, i, keeper));
                rivers.add(wiring.sender(river));
                river.flow();
            }
            wiring.define(keeper, new Gate(terms, name, rivers, wiring.publisher(name + ".*")));
            keeper.open();
        }
    }

    private static int turns(Terms terms) {
        return 8 * terms.scale();
    }

    private record Current(Terms terms, int id, Keeper keeper) implements River {
        @Override
        public void flow() {
            long hash = Terms.stir(terms.seed(), id);
            // The same array is sent every time, so a request that was not copied shows.
            long[] cargo = new long[64];
            long sent = 0;
            for (int turn = 0; turn < turns(terms); turn++) {
                for (int boat = 0; boat < BOATS_PER_TURN; boat++) {
                    hash = Terms.stir(hash, boat);
                    cargo[boat % cargo.length] = hash;
                    keeper.pass(id, sent++, cargo);
                }
                Future<Long> toll = keeper.toll(id);
                if (turn % (1 + 7 * id) == 0) {
                    hash = Terms.stir(hash, toll.get());
                }
            }
            if (id == 0) {
                throw new IllegalStateException("ran dry at " + hash);
            }
        }
    }

    private static final class Gate implements Keeper, Selective {
        private final Terms terms;
        private final String name;
        private final List<Sender> rivers;
        private final Publisher results;
        private final long[] due;
        private long hash;

        Gate(Terms terms, String name, List<Sender> rivers, Publisher results) {
            this.terms = terms;
            this.name = name;
            this.rivers = rivers;
            this.results = results;
            this.due = new long[rivers.size()];
        }

        @Override
        public Sender nextSender() {
            return null;
        }

        @Override
        public void open() {
            for (int turn = 0; turn <= turns(terms); turn++) {
                for (Sender river : rivers) {
                    for (int request = 0; request <= BOATS_PER_TURN; request++) {
                        Idem.serve(river);
                    }
                }
                if (turn % 8 == 7) {
                    terms.publish(results, name + "." + turn, Long.toString(hash));
                }
            }
        }

        @Override
        public void pass(int river, long number, long[] cargo) {
            Terms.requireTurn(number, due[river]++);
            for (long crate : cargo) {
                hash = Terms.stir(hash, crate);
            }
        }

        @Override
        public Future<Long> toll(int river) {
            return Future.of(hash + due[river]);
        }
    }
}
