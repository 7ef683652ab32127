package idem.samples;

import idem.api.Csv;
import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** A portfolio asks its contracts for their losses, once a year, and each of them asks its own curve. */
public final class Gather implements Program {
    public interface Loss {
        Future<Long> loss(int year);
    }

    public interface Portfolio {
        void run();
    }

    @Override
    public void wire(Wiring wiring) {
        List<Loss> contracts = new ArrayList<>();
        Csv rows = Csv.open(wiring.input(), "contracts.csv", "share", "loss", "years");
        int years = 0;
        while (rows.next()) {
            long share = rows.longInteger("share");
            long loss = rows.longInteger("loss");
            years = rows.integer("years", 1, 1000);
            Loss curve = wiring.create("curve-" + contracts.size(), Loss.class, year -> Future.of(loss + year));
            contracts.add(wiring.create(
                    "contract-" + contracts.size(),
                    Loss.class,
                    year -> Future.of(share * curve.loss(year).get())));
        }
        int lastYear = years;
        Publisher results = wiring.publisher("total.txt");
        wiring.create("portfolio", Portfolio.class, () -> {
                    long total = 0;
                    for (int year = 1; year <= lastYear; year++) {
                        for (Loss contract : contracts) {
                            total += contract.loss(year).get();
                        }
                    }
                    results.publish("total.txt", total + "\n");
                })
                .run();
    }
}
