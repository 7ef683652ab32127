package probe;

import acme.Rates;
import idem.api.*;

/** Reaches a library's forbidden call after its first result, and tries to carry on. */
public final class Borrowing implements Program {
    interface Job {
        Future<Long> run();
    }

    @Override
    public void wire(Wiring w) {
        Publisher results = w.publisher("*");
        Job borrower = w.create("borrower", Job.class, () -> {
            results.publish("before", "" + Rates.rate(false));
            try {
                return Future.of(Rates.rate(true));
            } finally {
                results.publish("after", "");
            }
        });
        borrower.run();
    }
}
