package idem.samples;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Split;
import idem.api.Table;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Sums the column {@code loss} of every table in its input. The wiring reads all of a CSV file, to split it. */
public final class Ledgers implements Program {
    public interface Reader {
        Future<Long> sum(Split split);
    }

    public interface Total {
        void publish(List<Future<Long>> parts);
    }

    @Override
    public void wire(Wiring wiring) {
        List<Future<Long>> sums = new ArrayList<>();
        for (String name : wiring.input().files()) {
            for (Split split : Table.splits(wiring.input().file(name), 4 << 20, "loss")) {
                sums.add(wiring.create("reader-" + sums.size(), Reader.class, Ledgers::sum)
                        .sum(split));
            }
        }
        Publisher results = wiring.publisher("sum");
        Total total = parts -> {
            long sum = 0;
            for (Future<Long> part : parts) {
                sum += part.get();
            }
            results.publish("sum", Long.toString(sum));
        };
        wiring.create("total", Total.class, total).publish(sums);
    }

    private static Future<Long> sum(Split split) {
        long sum = 0;
        for (Table rows = Table.open(split); rows.next(); ) {
            sum += (long) rows.number("loss");
        }
        return Future.of(sum);
    }
}
