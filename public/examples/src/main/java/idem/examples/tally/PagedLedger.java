package idem.examples.tally;

import idem.api.Publisher;
import idem.examples.common.Scramble;

/** Accounts in pages, each of which is opened, with balances that don't compress, when it is first posted to. */
final class PagedLedger implements Tally.Ledger {
    private static final int ACCOUNTS_PER_PAGE = 8192;
    private static final int PAGES_PER_MIB = (1 << 20) / (ACCOUNTS_PER_PAGE * Long.BYTES);

    private final Publisher results;
    private final long[][] pages;
    private final long expected;
    private final long reportEvery;
    private long served;
    private long trail;

    PagedLedger(Publisher results, int stateMib, long expected, long reportEvery) {
        this.results = results;
        this.pages = new long[Math.multiplyExact(stateMib, PAGES_PER_MIB)][];
        this.expected = expected;
        this.reportEvery = reportEvery;
    }

    @Override
    public void post(long time, long account, int amount) {
        long[] page = page((int) (account / ACCOUNTS_PER_PAGE % pages.length));
        int slot = (int) (account % ACCOUNTS_PER_PAGE);
        page[slot] += amount;
        trail = Scramble.mix(trail + page[slot]);
        served++;
        if (served % reportEvery == 0) {
            results.publish(
                    String.format("progress-%012d.csv", served), "served,trail\n" + served + "," + trail + "\n");
        }
        if (served == expected) {
            results.publish("tally.csv", "served,trail,balances\n" + served + "," + trail + "," + checksum() + "\n");
        }
    }

    private long[] page(int number) {
        if (pages[number] == null) {
            pages[number] = new long[ACCOUNTS_PER_PAGE];
            for (int slot = 0; slot < ACCOUNTS_PER_PAGE; slot++) {
                pages[number][slot] = Scramble.mix((long) number * ACCOUNTS_PER_PAGE + slot);
            }
        }
        return pages[number];
    }

    private long checksum() {
        long checksum = 0;
        for (int number = 0; number < pages.length; number++) {
            for (long balance : page(number)) {
                checksum = Scramble.mix(checksum + balance);
            }
        }
        return checksum;
    }
}
