package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import org.jspecify.annotations.Nullable;

/**
 * Builds {@code chains} of children one after another, in which each keeps the next, and uses each chain for some {@code rounds}.
 * It lets go of a chain while its last requests are still on their way down, and awaits some of their answers only later.
 */
public final class Lineages implements Program {
    public interface Link {
        Future<Long> ask(int depth, long number);

        void tell(int depth, long number);
    }

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "chains", "depth", "rounds");
        int chains = sizes.get("chains", 1, 12);
        int depth = sizes.get("depth", 1, 8);
        int rounds = sizes.get("rounds", 0, 3);
        Publisher results = wiring.publisher("sum-*");
        wiring.create("parent", Floods.Source.class, () -> {
                    Future<Long> earlier = Future.of(0L);
                    for (int chain = 0; chain < chains; chain++) {
                        Future<Long> latest = use(depth, rounds, chain);
                        results.publish("sum-" + chain, Long.toString(earlier.get()));
                        earlier = latest;
                    }
                    results.publish("sum-last", Long.toString(earlier.get()));
                })
                .start();
    }

    private static Future<Long> use(int depth, int rounds, long seed) {
        Link head = Idem.spawn(Link.class, Keeper::new, seed);
        long number = seed;
        for (int round = 0; round < rounds; round++) {
            number = head.ask(depth, number).get();
            head.tell(depth, number);
        }
        Future<Long> last = head.ask(depth, number);
        for (int round = 0; round < rounds; round++) {
            head.tell(depth, number + round);
        }
        return last;
    }

    private static final class Keeper implements Link {
        private long digest;
        private @Nullable Link next;

        Keeper(Long seed) {
            digest = seed;
        }

        @Override
        public Future<Long> ask(int depth, long number) {
            digest = Scramble.mix(digest + number);
            if (depth == 0) {
                return Future.of(digest);
            }
            Future<Long> below = next().ask(depth - 1, digest);
            return (digest & 1) == 0 ? below : Future.of(digest ^ below.get());
        }

        @Override
        public void tell(int depth, long number) {
            digest = Scramble.mix(digest ^ number);
            if (depth > 0 && (digest & 3) == 0) {
                Idem.self(Link.class).tell(depth, digest);
            } else if (depth > 0) {
                next().tell(depth - 1, digest);
            }
        }

        private Link next() {
            if (next == null) {
                next = Idem.spawn(Link.class, Keeper::new, digest);
            }
            return next;
        }
    }
}
