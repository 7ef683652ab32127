package probe;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/**
 * A few vaults hold up to 20 MB each that can't be compressed, so that a recovery must fetch many pieces. Some change at
 * every round and some seldom, which leaves old layers in use. Each report depends on every word that they hold.
 */
public final class Vaults implements Program {
    private static final int WORDS_PER_MB = 125_000;
    private static final int ROUNDS_PER_REPORT = 6;

    public interface Keeper {
        void patrol();
    }

    public interface Vault {
        Future<Long> inspect(long visit, long key);
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        List<Vault> vaults = new ArrayList<>();
        for (int i = terms.draw(0, 4, 9); i > 0; i--) {
            int megabytes = i == 1 ? terms.draw(i, 8, 20) : terms.draw(i, 1, 4);
            vaults.add(wiring.create("vault-" + i, Vault.class, new Shelves(terms, megabytes * WORDS_PER_MB)));
        }
        wiring.create("keeper", Keeper.class, new Rounds(terms, vaults, wiring.publisher("round.*")))
                .patrol();
    }

    private record Rounds(Terms terms, List<Vault> vaults, Publisher results) implements Keeper {
        @Override
        public void patrol() {
            long[] visits = new long[vaults.size()];
            long key = terms.seed();
            for (int round = 1; round <= 3 * ROUNDS_PER_REPORT * terms.scale(); round++) {
                List<Future<Long>> sums = new ArrayList<>();
                for (int i = 0; i < vaults.size(); i++) {
                    if (i % 3 != 0 || round % 100 == 1) {
                        sums.add(vaults.get(i).inspect(visits[i]++, key));
                    }
                }
                for (Future<Long> sum : sums) {
                    key = Terms.stir(key, sum.get());
                }
                if (round % ROUNDS_PER_REPORT == 0) {
                    terms.publish(results, "round." + round, Long.toString(key));
                }
            }
        }
    }

    private static final class Shelves implements Vault {
        private final Terms terms;
        private final int size;
        private long[] words = {};
        private long due;

        Shelves(Terms terms, int size) {
            this.terms = terms;
            this.size = size;
        }

        @Override
        public Future<Long> inspect(long visit, long key) {
            Terms.requireTurn(visit, due++);
            if (visit == 0) {
                words = new long[size];
            }
            long sum = Terms.stir(terms.seed() + size, key);
            for (int i = 0; i < words.length; i++) {
                sum = Terms.stir(sum, words[i]);
                words[i] = sum;
            }
            return Future.of(sum);
        }
    }
}
