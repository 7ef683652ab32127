package idem.examples.tally;

import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/**
 * {@code senders} tills post {@code requests} amounts in all to one ledger, whose accounts grow to {@code state_mib}
 * MiB however many requests there are. The ledger publishes its progress {@code reports} times, and then a checksum.
 */
public final class Tally implements Program {
    public interface Ledger extends Merged {
        void post(long time, long account, int amount);
    }

    public interface Till {
        void trade(long postings);
    }

    /** Spreads its postings evenly over the day, so that busy and quiet tills interleave. */
    static final class SteadyTill implements Till {
        private static final long DAY = 1L << 48;

        private final long seed;
        private final Ledger ledger;

        SteadyTill(long seed, Ledger ledger) {
            this.seed = seed;
            this.ledger = ledger;
        }

        @Override
        public void trade(long postings) {
            for (long i = 0; i < postings; i++) {
                long noise = Scramble.mix(seed + i);
                ledger.post(i * (DAY / postings), noise >>> 10, (int) (noise & 1023));
            }
            ledger.close();
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "senders", "requests", "state_mib", "reports");
        int senders = sizes.get("senders", 1, 64);
        long requests = sizes.getLong("requests", 1, 200_000);
        long reportEvery = Math.max(1, requests / sizes.get("reports", 1, 10));
        Publisher results = wiring.publisher("progress-*.csv", "tally.csv");
        Ledger ledger = wiring.create(
                "ledger", Ledger.class, new PagedLedger(results, sizes.get("state_mib", 1, 4), requests, reportEvery));

        long unassigned = requests;
        for (int till = 0; till < senders; till++) {
            // These shares fall off as 1 / (till + 1)(till + 2), and the last till takes what is left.
            long postings = till == senders - 1 ? unassigned : unassigned / (till + 2);
            unassigned -= postings;
            wiring.create("till-" + till, Till.class, new SteadyTill(Scramble.mix(till), ledger))
                    .trade(postings);
        }
    }
}
