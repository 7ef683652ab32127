package idem.examples.tree;

import idem.api.Future;
import idem.api.Idem;
import idem.examples.tree.Tree.Primes;
import idem.examples.tree.Tree.Range;
import idem.examples.tree.Tree.Search;

/** Searches a short range itself, and gives each half of a long one to a child. */
final class HalvingSearch implements Search {
    private final Range range;

    HalvingSearch(Range range) {
        this.range = range;
    }

    @Override
    public Future<Primes> primes() {
        if (range.to() - range.from() <= range.leaf()) {
            return Future.of(tryEach());
        }
        long middle = (range.from() + range.to()) >>> 1;
        Future<Primes> lower = delegate(range.from(), middle);
        Future<Primes> upper = delegate(middle, range.to());
        Primes low = lower.get();
        Primes high = upper.get();
        return Future.of(new Primes(low.count() + high.count(), low.sum() + high.sum()));
    }

    private Future<Primes> delegate(long from, long to) {
        return Idem.spawn(Search.class, HalvingSearch::new, new Range(from, to, range.leaf()))
                .primes();
    }

    private Primes tryEach() {
        long count = 0;
        long sum = 0;
        for (long n = Math.max(2, range.from()); n < range.to(); n++) {
            if (isPrime(n)) {
                count++;
                sum += n;
            }
        }
        return new Primes(count, sum);
    }

    private static boolean isPrime(long n) {
        for (long divisor = 2; divisor * divisor <= n; divisor++) {
            if (n % divisor == 0) {
                return false;
            }
        }
        return true;
    }
}
