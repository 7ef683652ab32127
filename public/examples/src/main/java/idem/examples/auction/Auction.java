package idem.examples.auction;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/**
 * In each of {@code rounds}, an auctioneer tells all {@code bidders} an index. One in {@code odds} bids on one of the
 * {@code markets}, and all tell every market that they are done. The markets' prices then make the next index.
 */
public final class Auction implements Program {
    public interface Auctioneer {
        void run(int rounds);
    }

    public interface Bidder {
        void consider(int round, long index);
    }

    /** A round's bids have twice its number for a key, and its clearing has the next. */
    public interface Market extends Merged {
        void bid(long key, long amount);

        Future<Long> clear(long key);
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "bidders", "markets", "odds", "rounds");
        Market[] markets = new Market[sizes.get("markets", 1, 4)];
        for (int i = 0; i < markets.length; i++) {
            markets[i] = wiring.create("market-" + i, Market.class, new Floor());
        }
        Bidder[] bidders = new Bidder[sizes.get("bidders", 1, 100)];
        for (int i = 0; i < bidders.length; i++) {
            bidders[i] = wiring.create("bidder-" + i, Bidder.class, new Trader(i, sizes.get("odds", 1, 50), markets));
        }
        wiring.create("auctioneer", Auctioneer.class, new Chair(bidders, markets, wiring.publisher("round-*.txt")))
                .run(sizes.get("rounds", 1, 100));
    }

    private record Chair(Bidder[] bidders, Market[] markets, Publisher results) implements Auctioneer {
        @Override
        public void run(int rounds) {
            long index = 0;
            for (int round = 1; round <= rounds; round++) {
                for (Bidder bidder : bidders) {
                    bidder.consider(round, index);
                }
                List<Future<Long>> prices = new ArrayList<>();
                for (Market market : markets) {
                    prices.add(market.clear(2L * round + 1));
                }
                for (Future<Long> price : prices) {
                    index = Scramble.mix(index ^ price.get());
                }
                if (round == rounds || round % Math.ceilDiv(rounds, 10) == 0) {
                    results.publish(String.format("round-%012d.txt", round), index + "\n");
                }
            }
        }
    }

    private record Trader(int number, int odds, Market[] markets) implements Bidder {
        @Override
        public void consider(int round, long index) {
            long whim = Scramble.mix(index + number) >>> 1;
            if (whim % odds == 0) {
                markets[(int) (whim / odds % markets.length)].bid(2L * round, whim);
            }
            for (Market market : markets) {
                market.mark(2L * round + 2);
            }
        }
    }

    private static final class Floor implements Market {
        private long price;

        @Override
        public void bid(long key, long amount) {
            price = Scramble.mix(price ^ amount);
        }

        @Override
        public Future<Long> clear(long key) {
            return Future.of(price);
        }
    }
}
