package probe;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Boats trawl in tasks that they start days ahead, and land each catch as many small requests at markets, which merge
 * by hour. Some tasks throw, and some are never read. The harbour sends every boat the day's chart, a large future that
 * is filled on some days and not on others, and boats pass old ones on. The shoal wanders, so shards have cause to move.
 */
public final class Fisheries implements Program {
    private static final int DAYS_PER_SCALE = 6;
    private static final int HOURS = 24;
    private static final int CHARTS_KEPT = 7;
    private static final int DAYS_PER_REPORT = 5;
    private static final int DAYS_PER_SHOAL = 25;

    public interface Harbour {
        void open();

        void moor(int day, long takings);
    }

    public interface Surveyor {
        Future<long[]> survey(int day, long tide);
    }

    public interface Boat {
        void sail(int day, Future<long[]> chart);
    }

    public interface Market extends Merged {
        void land(int hour, int boat, int number, long fish);

        void declare(int hour, int boat, int number, Future<long[]> haul, Future<long[]> oldChart);
    }

    /** Asks for {@code words} numbers, which take {@code effort} stirs in all. */
    public record Trip(long seed, int words, int effort, boolean storm) {}

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        int boatCount = terms.draw(1, 10, 36);
        Harbour harbour = wiring.declare("harbour", Harbour.class);
        List<Market> markets = new ArrayList<>();
        for (int i = terms.draw(2, 1, 5); i > 0; i--) {
            String name = "market-" + i;
            markets.add(wiring.create(
                    name, Market.class, new Stalls(terms, name, boatCount, wiring.publisher(name + ".*"))));
        }
        List<Boat> boats = new ArrayList<>();
        for (int i = 0; i < boatCount; i++) {
            boats.add(wiring.create("boat-" + i, Boat.class, new Trawler(terms, i, harbour, markets)));
        }
        List<Sender> senders = new ArrayList<>();
        for (Boat boat : boats) {
            senders.add(wiring.sender(boat));
        }
        Surveyor surveyor = wiring.create("surveyor", Surveyor.class, new Soundings(terms.draw(3, 600, 20_000)));
        wiring.define(harbour, new Quay(terms, surveyor, boats, senders));
        harbour.open();
    }

    private static int days(Terms terms) {
        return DAYS_PER_SCALE * terms.scale();
    }

    private static long[] trawl(Trip trip) {
        long[] net = new long[trip.words()];
        long fish = trip.seed();
        for (int i = 0; i < trip.effort(); i++) {
            fish = Terms.stir(fish, i);
            net[i % net.length] += fish;
        }
        if (trip.storm()) {
            throw new IllegalStateException("storm " + fish);
        }
        return net;
    }

    private static long weigh(long hash, Future<long[]> net) {
        try {
            for (long fish : net.get()) {
                hash = Terms.stir(hash, fish);
            }
            return hash;
        } catch (RequestFailedException storm) {
            return Terms.stir(hash, String.valueOf(storm.getMessage()).hashCode());
        }
    }

    private record Soundings(int words) implements Surveyor {
        @Override
        public Future<long[]> survey(int day, long tide) {
            Trip trip = new Trip(tide, words, 4 * words, false);
            return day % 3 == 0 ? Idem.task(Fisheries::trawl, trip) : Future.of(trawl(trip));
        }
    }

    private static final class Quay implements Harbour, Selective {
        private final Terms terms;
        private final Surveyor surveyor;
        private final List<Boat> boats;
        private final List<Sender> senders;
        private long moored;
        private long tide;
        private int today;

        Quay(Terms terms, Surveyor surveyor, List<Boat> boats, List<Sender> senders) {
            this.terms = terms;
            this.surveyor = surveyor;
            this.boats = boats;
            this.senders = senders;
            tide = terms.seed();
        }

        @Override
        public Sender nextSender() {
            return senders.get((int) (moored % senders.size()));
        }

        @Override
        public void open() {
            for (int lead = terms.draw(4, 1, 8); lead > 0; lead--) {
                dawn();
            }
        }

        @Override
        public void moor(int day, long takings) {
            Terms.requireTurn(day, moored++ / senders.size());
            tide = Terms.stir(tide, takings);
            if (moored % senders.size() == 0) {
                dawn();
            }
        }

        private void dawn() {
            if (today < days(terms)) {
                Future<long[]> chart = surveyor.survey(today, Terms.stir(tide, today));
                if (today % 2 == 0) {
                    tide = weigh(tide, chart);
                }
                for (Boat boat : boats) {
                    boat.sail(today, chart);
                }
                today++;
            }
        }
    }

    private static final class Trawler implements Boat {
        private final Terms terms;
        private final int id;
        private final Harbour harbour;
        private final List<Market> markets;
        private final int[] sent;
        private final Deque<Future<long[]>> trips = new ArrayDeque<>();
        private final Deque<Future<long[]>> charts = new ArrayDeque<>();
        private int due;
        private int planned;
        private long hold;

        Trawler(Terms terms, int id, Harbour harbour, List<Market> markets) {
            this.terms = terms;
            this.id = id;
            this.harbour = harbour;
            this.markets = markets;
            sent = new int[markets.size()];
            hold = Terms.stir(terms.seed(), id);
        }

        @Override
        public void sail(int day, Future<long[]> chart) {
            Terms.requireTurn(day, due++);
            while (planned < day + terms.draw(5, 2, 30)) {
                trips.addLast(Idem.task(Fisheries::trawl, plan(planned++)));
            }
            charts.addLast(chart);
            Future<long[]> oldChart = charts.size() > CHARTS_KEPT ? charts.removeFirst() : chart;
            Future<long[]> haul = trips.removeFirst();
            hold = switch (Math.floorMod(hold, 8)) {
                case 0 -> weigh(hold, oldChart);
                case 1, 2 -> Terms.stir(hold, day);
                case 3 -> weigh(weigh(hold, haul), chart);
                default -> weigh(hold, haul);
            };
            sell(day);
            int market = Math.floorMod(hold, markets.size());
            markets.get(market).declare(HOURS * day + HOURS - 1, id, sent[market]++, haul, oldChart);
            for (Market each : markets) {
                if (due < days(terms)) {
                    each.mark((long) HOURS * due);
                } else {
                    each.close();
                }
            }
            harbour.moor(day, hold);
        }

        private Trip plan(int day) {
            long seed = Terms.stir(hold, day);
            boolean inShoal = (id + day / DAYS_PER_SHOAL) % 5 == 0;
            int words = seed % 4 == 0 ? 3_000 : 8;
            return new Trip(seed, words, inShoal ? 1_500_000 : 60_000, seed % 23 == 0);
        }

        private void sell(int day) {
            for (int hour = HOURS * day; hour < HOURS * (day + 1); hour++) {
                for (int boxes = Math.floorMod(hold, 20); boxes >= 0; boxes--) {
                    hold = Terms.stir(hold, boxes);
                    int market = Math.floorMod(hold, markets.size());
                    markets.get(market).land(hour, id, sent[market]++, hold % 3 == 0 ? hold : hold % 100);
                }
            }
        }
    }

    private static final class Stalls implements Market {
        private final Terms terms;
        private final String name;
        private final Publisher results;
        private final int[] due;
        private final Deque<Future<long[]>> unread = new ArrayDeque<>();
        private long lastTurn;
        private long hash;
        private int reports;

        Stalls(Terms terms, String name, int boats, Publisher results) {
            this.terms = terms;
            this.name = name;
            this.results = results;
            due = new int[boats];
        }

        @Override
        public void land(int hour, int boat, int number, long fish) {
            Terms.requireTurn(number, due[boat]++);
            long turn = (long) hour * due.length + boat;
            Terms.requireTurn(turn, Math.max(turn, lastTurn));
            lastTurn = turn;
            hash = Terms.stir(hash, fish);
            if (hour / (HOURS * DAYS_PER_REPORT) > reports) {
                terms.publish(results, name + "." + reports++, Long.toString(hash));
            }
        }

        @Override
        public void declare(int hour, int boat, int number, Future<long[]> haul, Future<long[]> oldChart) {
            land(hour, boat, number, 0);
            unread.addLast(hash % 4 == 0 ? oldChart : haul);
            if (unread.size() > 2 * due.length) {
                hash = weigh(hash, unread.removeFirst());
            }
        }
    }
}
