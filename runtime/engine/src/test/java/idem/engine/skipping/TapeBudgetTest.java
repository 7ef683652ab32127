package idem.engine.skipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TapeBudgetTest {
    private static final int MIB = 1 << 20;
    private static final int PERIODS = 400;
    private static final Taping TAPING =
            new Taping(new byte[0], new Shares(new int[40_000], new long[0]), Taping.POOLED_BYTES);

    @Test
    void aHubThatHasACoreToItselfSoonGivesUpItsTape() {
        assertThat(tapedMib(500, 1, 20)).isBetween(32, 48);
    }

    @Test
    void aHubKeepsItsTapeWhereEachCoreHasMuchElseToDo() {
        assertThat(tapedMib(3, 10, 2_500)).isEqualTo(2 * PERIODS);
    }

    /** The hub has the whole budget, and is sent 2 MiB in each period. */
    private static int tapedMib(int hosts, int cores, long hostsMsPerPeriod) {
        var budget = new TapeBudget(() -> hosts);
        budget.runsOn(cores);
        int mib = 0;
        while (mib < 2 * PERIODS && budget.grants(2 * MIB, (mib + 2L) * MIB, Shares.WHOLE, true, TAPING)) {
            budget.worked(hostsMsPerPeriod * 1_000_000);
            mib += 2;
        }
        return mib;
    }
}
