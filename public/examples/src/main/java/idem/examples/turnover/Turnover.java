package idem.examples.turnover;

import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;

/**
 * {@code shops} shops report {@code sales} sales to one office, which keeps an account for each of {@code customers}
 * customers. New ones come at an even pace, and every other sale is to an earlier one, drawn at random. The office keeps them
 * in the {@link Accounts} that {@code layout} picks. It publishes its progress {@code reports} times, and then a checksum.
 */
public final class Turnover implements Program {
    public interface Office extends Merged {
        void sale(long time, int customer, int amount);
    }

    public interface Shop {
        void trade();
    }

    /** Who buys what, at each time from 0 up to {@code count}. */
    public record Sales(long count, long perNewCustomer) {
        public int customer(long time) {
            long newest = time / perNewCustomer;
            return (int) (time % perNewCustomer == 0 ? newest : (Scramble.mix(time) >>> 1) % (newest + 1));
        }

        public int amount(long time) {
            return (int) (time * 31 % 1000);
        }
    }

    private record BusyShop(Sales sales, int first, int step, Office office) implements Shop {
        @Override
        public void trade() {
            for (long time = first; time < sales.count(); time += step) {
                office.sale(time, sales.customer(time), sales.amount(time));
            }
            office.close();
        }
    }

    private static final class HeadOffice implements Office {
        private final Publisher results;
        private final Accounts accounts;
        private final long sales;
        private final long reportEvery;
        private long trail;

        HeadOffice(Publisher results, Accounts accounts, long sales, long reportEvery) {
            this.results = results;
            this.accounts = accounts;
            this.sales = sales;
            this.reportEvery = reportEvery;
        }

        @Override
        public void sale(long time, int customer, int amount) {
            trail = Scramble.mix(trail + accounts.add(customer, amount));
            if ((time + 1) % reportEvery == 0) {
                results.publish(String.format("progress-%012d.txt", time + 1), trail + "\n");
            }
            if (time + 1 == sales) {
                results.publish("turnover.txt", accounts.checksum() + "\n");
            }
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "shops", "sales", "customers", "layout", "reports");
        long count = sizes.getLong("sales", 1, 200_000);
        var sales = new Sales(count, Math.ceilDiv(count, sizes.get("customers", 1, 20_000)));
        Office office = wiring.create(
                "office",
                Office.class,
                new HeadOffice(
                        wiring.publisher("progress-*.txt", "turnover.txt"),
                        Accounts.inLayout(sizes.get("layout", 0, 0)),
                        count,
                        Math.ceilDiv(count, sizes.get("reports", 1, 10))));
        int shops = sizes.get("shops", 1, 8);
        for (int shop = 0; shop < shops; shop++) {
            wiring.create("shop-" + shop, Shop.class, new BusyShop(sales, shop, shops, office))
                    .trade();
        }
    }
}
