package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Tasks of under 1 MB are followed by tasks of 104 MB. */
public final class GrowingTasks implements Program {
    public interface Starter {
        void start();
    }

    @Override
    public void wire(Wiring wiring) {
        Publisher results = wiring.publisher("total.txt");
        Starter starter = () -> results.publish("total.txt", Long.toString(total(100_000) + total(13_000_000)));
        wiring.create("starter", Starter.class, starter).start();
    }

    private static long total(int cells) {
        List<Future<Long>> parts = new ArrayList<>();
        for (int task = 0; task < 20; task++) {
            parts.add(Idem.task(GrowingTasks::count, cells));
        }
        long total = 0;
        for (Future<Long> part : parts) {
            total += part.get();
        }
        return total;
    }

    private static long count(int cells) {
        long[][] table = new long[5_000][];
        for (int row = 0; row < table.length; row++) {
            table[row] = new long[cells / table.length];
        }
        for (int round = 0; round < 10; round++) {
            for (long[] row : table) {
                for (int i = 0; i < row.length; i++) {
                    row[i] += cells / 10;
                }
            }
        }
        return table[0][0];
    }
}
