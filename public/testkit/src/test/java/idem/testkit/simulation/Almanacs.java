package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.ArrayList;
import java.util.List;

/** Farmers keep parts of each year's almanac, and of some earlier ones, long after they have let go of its future. */
public final class Almanacs implements Program {
    private static final int YEARS = 16;
    private static final int DAYS = 1100;

    public interface Printer {
        Future<List<int[]>> print(int year);
    }

    public interface Farmer {
        void buy(int year, Future<List<int[]>> almanac);

        Future<Long> consult(int day);
    }

    public interface Village {
        void live();
    }

    @Override
    public void wire(Wiring wiring) {
        Printer printer = wiring.create("printer", Printer.class, year -> Future.of(List.of(page(year), page(-year))));
        List<Farmer> farmers = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            farmers.add(wiring.create("farmer-" + i, Farmer.class, new Hoarder(1 + i)));
        }
        wiring.create("village", Village.class, new Seasons(printer, farmers, wiring.publisher("year-*")))
                .live();
    }

    private static int[] page(int seed) {
        int[] days = new int[DAYS];
        for (int day = 0; day < DAYS; day += 100) {
            days[day] = 31 * seed + day;
        }
        return days;
    }

    private static final class Hoarder implements Farmer {
        private final int yearsApart;
        private int[] latest = {};
        private int[] older = new int[DAYS];

        Hoarder(int yearsApart) {
            this.yearsApart = yearsApart;
        }

        @Override
        public void buy(int year, Future<List<int[]>> almanac) {
            List<int[]> pages = almanac.get();
            latest = pages.getFirst();
            if (year % yearsApart == 0) {
                older = pages.getLast();
            }
        }

        @Override
        public Future<Long> consult(int day) {
            return Future.of(1000L * latest[day] + older[day]);
        }
    }

    private record Seasons(Printer printer, List<Farmer> farmers, Publisher results) implements Village {
        @Override
        public void live() {
            for (int year = 1; year <= YEARS; year++) {
                Future<List<int[]>> almanac = printer.print(year);
                for (Farmer farmer : farmers) {
                    farmer.buy(year, almanac);
                }
                long sum = 0;
                for (Farmer farmer : farmers) {
                    sum = 7 * sum + farmer.consult(100 * (year % 10)).get();
                }
                results.publish("year-" + year, Long.toString(sum));
            }
        }
    }
}
