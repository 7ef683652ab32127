package idem.samples;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Adds up nine tasks of about a millisecond, of which only one depends on the setting {@code last}. */
public final class WhatIf implements Program {
    public interface Adder {
        void add();
    }

    @Override
    public void wire(Wiring wiring) {
        Csv settings = Csv.open(wiring.input(), "settings.csv", "key", "value");
        settings.next();
        long last = settings.longInteger("value");
        Publisher results = wiring.publisher("sum.txt");
        wiring.create("adder", Adder.class, () -> {
                    List<Future<Long>> parts = new ArrayList<>();
                    for (long seed = -8; seed <= 0; seed++) {
                        parts.add(Idem.task(WhatIf::stir, seed == 0 ? last : seed));
                    }
                    long sum = 0;
                    for (Future<Long> part : parts) {
                        sum += part.get();
                    }
                    results.publish("sum.txt", Long.toString(sum));
                })
                .add();
    }

    private static Long stir(Long seed) {
        long state = seed;
        for (int step = 0; step < 1_000_000; step++) {
            state = state * 0x9E3779B97F4A7C15L + (state >>> 7);
        }
        return state;
    }
}
