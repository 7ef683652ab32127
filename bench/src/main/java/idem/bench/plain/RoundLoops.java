package idem.bench.plain;

import idem.api.Input;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;

/** The examples that go through many short rounds, each of which makes a checksum from the last one's. */
final class RoundLoops {
    private RoundLoops() {}

    static Map<String, byte[]> rally(Input input) {
        Sizes sizes = new Sizes(input, "rounds", "work");
        int work = sizes.get("work", 1, 1);
        return play(sizes, (round, value) -> Scramble.mix(value ^ (value + round), work));
    }

    static Map<String, byte[]> ring(Input input) {
        Sizes sizes = new Sizes(input, "stations", "rounds", "work");
        int work = sizes.get("work", 1, 1);
        long[] states = new long[sizes.get("stations", 2, 0)];
        return play(sizes, (_, last) -> {
            long token = last;
            for (int station = 0; station < states.length; station++) {
                token = Scramble.mix(states[station] ^ token, work);
                states[station] = token;
            }
            return token;
        });
    }

    static Map<String, byte[]> arbiter(Input input) {
        Sizes sizes = new Sizes(input, "clients", "rounds", "work");
        int work = sizes.get("work", 1, 1);
        int clients = sizes.get("clients", 1, 0);
        return play(sizes, (_, last) -> {
            long value = last;
            for (int client = 0; client < clients; client++) {
                value = Scramble.mix(value + client, work);
            }
            return value;
        });
    }

    static Map<String, byte[]> auction(Input input) {
        Sizes sizes = new Sizes(input, "bidders", "markets", "odds", "rounds");
        int bidders = sizes.get("bidders", 1, 0);
        int odds = sizes.get("odds", 1, 50);
        long[] prices = new long[sizes.get("markets", 1, 0)];
        return play(sizes, (_, last) -> {
            for (int bidder = 0; bidder < bidders; bidder++) {
                long whim = Scramble.mix(last + bidder) >>> 1;
                if (whim % odds == 0) {
                    int market = (int) (whim / odds % prices.length);
                    prices[market] = Scramble.mix(prices[market] ^ whim);
                }
            }
            long index = last;
            for (long price : prices) {
                index = Scramble.mix(index ^ price);
            }
            return index;
        });
    }

    private static Map<String, byte[]> play(Sizes sizes, LongBinaryOperator nextChecksum) {
        long rounds = sizes.getLong("rounds", 1, 0);
        long reportEvery = Math.ceilDiv(rounds, 10);
        Map<String, byte[]> results = new TreeMap<>();
        long checksum = 0;
        for (long round = 1; round <= rounds; round++) {
            checksum = nextChecksum.applyAsLong(round, checksum);
            if (round == rounds || round % reportEvery == 0) {
                results.put(
                        String.format(Locale.ROOT, "round-%012d.txt", round),
                        (checksum + "\n").getBytes(StandardCharsets.UTF_8));
            }
        }
        return results;
    }
}
