package idem.examples.tree;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Sizes;

/** Counts and sums the primes under {@code below}, halving the range until a child has at most {@code leaf} numbers. */
public final class Tree implements Program {
    /** The numbers from {@code from} up to {@code to}, of which one object tries no more than {@code leaf}. */
    public record Range(long from, long to, long leaf) {}

    public record Primes(long count, long sum) {}

    public interface Search {
        Future<Primes> primes();
    }

    public interface Report {
        Future<Long> publish(Future<Primes> primes);
    }

    static final class PublishedReport implements Report {
        private final Publisher results;

        PublishedReport(Publisher results) {
            this.results = results;
        }

        @Override
        public Future<Long> publish(Future<Primes> primes) {
            Primes found = primes.get();
            results.publish("primes.csv", "count,sum\n" + found.count() + "," + found.sum() + "\n");
            return Future.of(found.count());
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "below", "leaf");
        Range all = new Range(0, sizes.getLong("below", 0, 500_000), sizes.getLong("leaf", 1, 500));
        Search root = wiring.create("root", Search.class, new HalvingSearch(all));
        Report report = wiring.create("report", Report.class, new PublishedReport(wiring.publisher("primes.csv")));
        var _ = report.publish(root.primes());
    }
}
