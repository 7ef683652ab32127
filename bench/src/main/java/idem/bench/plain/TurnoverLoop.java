package idem.bench.plain;

import idem.api.Input;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import idem.examples.turnover.Accounts;
import idem.examples.turnover.Turnover;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** {@link Turnover} as one loop over the same collections. */
final class TurnoverLoop {
    private TurnoverLoop() {}

    static Map<String, byte[]> run(Input input) {
        Sizes sizes = new Sizes(input, "shops", "sales", "customers", "layout", "reports");
        long count = sizes.getLong("sales", 1, 0);
        var sales = new Turnover.Sales(count, Math.ceilDiv(count, sizes.get("customers", 1, 0)));
        long reportEvery = Math.ceilDiv(count, sizes.get("reports", 1, 0));
        Accounts accounts = Accounts.inLayout(sizes.get("layout", 0, 0));
        Map<String, byte[]> results = new TreeMap<>();
        long trail = 0;
        for (long time = 0; time < count; time++) {
            trail = Scramble.mix(trail + accounts.add(sales.customer(time), sales.amount(time)));
            if ((time + 1) % reportEvery == 0) {
                results.put(String.format(Locale.ROOT, "progress-%012d.txt", time + 1), line(trail));
            }
        }
        results.put("turnover.txt", line(accounts.checksum()));
        return results;
    }

    private static byte[] line(long value) {
        return (value + "\n").getBytes(StandardCharsets.UTF_8);
    }
}
