package idem.samples;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Sixteen tasks that each keep 24 MiB for a while. */
public final class BulkyTasks implements Program {
    public interface Foreman {
        void work();
    }

    @Override
    public void wire(Wiring wiring) {
        wiring.create("foreman", Foreman.class, () -> {
                    List<Future<Long>> tasks = new ArrayList<>();
                    for (long seed = 1; seed <= 16; seed++) {
                        tasks.add(Idem.task(BulkyTasks::stir, seed));
                    }
                    for (Future<Long> task : tasks) {
                        task.get();
                    }
                })
                .work();
    }

    private static long stir(long seed) {
        long[][] pages = new long[384][8192];
        long x = seed;
        for (int i = 0; i < 5_000_000; i++) {
            x = x * 31 + pages[i % pages.length][i % 8192]++;
        }
        return x;
    }
}
