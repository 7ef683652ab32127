package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Twenty tasks that each hold 20 MiB for many slices. Their futures are passed on, so all count as awaited. Given any input, they hold 5 MiB, and at their end 100. */
public final class AwaitedTasks implements Program {
    public interface Counter {
        Future<Long> count(int passes);
    }

    @Override
    public void wire(Wiring wiring) {
        Publisher results = wiring.publisher("total.txt");
        boolean grows = !wiring.input().files().isEmpty();
        Counter counter = wiring.create(
                "counter",
                Counter.class,
                passes -> grows
                        ? Idem.task((Integer given) -> count(5, 7 * given) + count(100, 10), passes)
                        : Idem.task((Integer given) -> count(20, given), passes));
        wiring.create("adder", Runnable.class, () -> {
                    List<Future<Long>> counts = new ArrayList<>();
                    for (int i = 0; i < 20; i++) {
                        counts.add(counter.count(200));
                    }
                    long total = 0;
                    for (Future<Long> count : counts) {
                        total += count.get();
                    }
                    results.publish("total.txt", Long.toString(total));
                })
                .run();
    }

    private static long count(int mib, int passes) {
        long[][] table = new long[mib * 1000][128];
        long cells = 0;
        for (int pass = 0; pass < passes; pass++) {
            for (long[] row : table) {
                for (long cell : row) {
                    cells += cell + 1;
                }
            }
        }
        return cells;
    }
}
