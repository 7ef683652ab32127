import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Split;
import idem.api.Table;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Sums the column {@code loss} of every file in the input, in whole cents, with an object for each split. */
public final class SumSplits implements Program {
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
            for (Split split : Table.splits(wiring.input().file(name), 32 << 20, "loss")) {
                sums.add(wiring.create("reader-" + sums.size(), Reader.class, SumSplits::sum).sum(split));
            }
        }
        Publisher results = wiring.publisher("sum.txt");
        Total total = parts -> {
            long cents = 0;
            for (Future<Long> part : parts) {
                cents += part.get();
            }
            results.publish("sum.txt", cents + "\n");
        };
        wiring.create("total", Total.class, total).publish(sums);
    }

    private static Future<Long> sum(Split split) {
        long cents = 0;
        for (Table rows = Table.open(split); rows.next(); ) {
            cents += Math.round(100 * rows.number("loss"));
        }
        return Future.of(cents);
    }
}
