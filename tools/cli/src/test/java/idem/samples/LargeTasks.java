package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** One object starts many tasks, each of which works in 40 MB. */
public final class LargeTasks implements Program {
    public interface Starter {
        void start();
    }

    @Override
    public void wire(Wiring wiring) {
        Publisher results = wiring.publisher("total.txt");
        wiring.create("starter", Starter.class, () -> results.publish("total.txt", Long.toString(total())))
                .start();
    }

    private static long total() {
        List<Future<Long>> parts = new ArrayList<>();
        for (long step = 1; step <= 40; step++) {
            parts.add(Idem.task(LargeTasks::count, step));
        }
        long total = 0;
        for (Future<Long> part : parts) {
            total += part.get();
        }
        return total;
    }

    private static long count(long step) {
        long[] table = new long[5_000_000];
        for (int round = 0; round < 10; round++) {
            for (int i = 0; i < table.length; i++) {
                table[i] += step;
            }
        }
        return table[0];
    }
}
