package probe;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Lanes;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.api.Wiring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Growers keep tens of thousands of trees in ordinary collections, and change a few each season. All read the season's
 * weather, a large value that some keep for long, and that others write to. One grower has the only press, and so many
 * tasks waiting that its node should lend them. Those run a kernel in lanes.
 */
public final class Orchards implements Program {
    private static final int SEASONS_PER_SCALE = 3;
    private static final int SEASONS_PER_CENSUS = 4;
    private static final int SEASONS_PER_RECORD = 17;
    private static final int SEASONS_PRESSED_AHEAD = 12;
    private static final int PRESSINGS_PER_SEASON = 12;
    private static final int FORECASTS_KEPT = 3;
    private static final int CHORES_PER_SEASON = 3_000;
    private static final int CROPS_KEPT = 9_000;

    /** No width of vector divides it, so some lanes are left over. */
    private static final int VATS = 1_021;

    private static final int TURNS_OF_THE_PRESS = 1_000;
    private static final int STIRS_PER_TURN = 5_000;

    public interface Steward {
        void open();

        void report(int season, long yield);
    }

    public interface Almanac {
        Future<Weather> foretell(long omen);
    }

    public interface Grower {
        void tend(int season, Future<Weather> forecast);
    }

    public record Weather(long[] rain, List<long[]> winds) {}

    private record Crop(Tree tree, String grade, long weight) {}

    private static final class Tree {
        private final long plot;
        private long girth;
        private Tree stock = this;

        Tree(long plot) {
            this.plot = plot;
        }
    }

    @Override
    public void wire(Wiring wiring) {
        Terms terms = Terms.in(wiring);
        Steward steward = wiring.declare("steward", Steward.class);
        List<Grower> growers = new ArrayList<>();
        List<Sender> senders = new ArrayList<>();
        for (int i = terms.draw(1, 6, 14); i > 0; i--) {
            String name = "grower-" + i;
            growers.add(wiring.create(name, Grower.class, new Grove(terms, i, steward, wiring.publisher(name + ".*"))));
            senders.add(wiring.sender(growers.getLast()));
        }
        Almanac almanac = wiring.create("almanac", Almanac.class, new Tables(terms.draw(2, 2_000, 120_000)));
        wiring.define(steward, new Office(terms, almanac, growers, senders));
        steward.open();
    }

    private static int seasons(Terms terms) {
        return SEASONS_PER_SCALE * terms.scale();
    }

    private static long[] series(long seed, int length) {
        long[] series = new long[length];
        for (int i = 0; i < length; i++) {
            series[i] = Terms.stir(seed, i);
        }
        return series;
    }

    private static long sum(long hash, long[] series) {
        for (long each : series) {
            hash = Terms.stir(hash, each);
        }
        return hash;
    }

    private static long[] press(long seed) {
        long[] juice = series(seed, VATS);
        double[] sugar = new double[VATS];
        long force = seed;
        for (int turn = 0; turn < TURNS_OF_THE_PRESS; turn++) {
            for (int i = 0; i < STIRS_PER_TURN; i++) {
                force = Terms.stir(force, i);
            }
            long screw = force;
            Lanes.forEach(VATS, vat -> {
                juice[vat] = Terms.stir(juice[vat], screw);
                sugar[vat] = Math.sqrt(sugar[vat] + (double) (juice[vat] >>> 20)) / 3;
            });
        }
        for (int vat = 0; vat < VATS; vat++) {
            juice[vat] ^= Double.doubleToLongBits(sugar[vat]);
        }
        return juice;
    }

    private record Tables(int words) implements Almanac {
        @Override
        public Future<Weather> foretell(long omen) {
            return Future.of(new Weather(series(omen, words), List.of(series(~omen, 700), series(-omen, 9))));
        }
    }

    private static final class Office implements Steward, Selective {
        private final Terms terms;
        private final Almanac almanac;
        private final List<Grower> growers;
        private final List<Sender> senders;
        private long reports;
        private long omen;
        private int season;

        Office(Terms terms, Almanac almanac, List<Grower> growers, List<Sender> senders) {
            this.terms = terms;
            this.almanac = almanac;
            this.growers = growers;
            this.senders = senders;
            omen = terms.seed();
        }

        @Override
        public Sender nextSender() {
            return senders.get((int) (reports % senders.size()));
        }

        @Override
        public void open() {
            for (int lead = terms.draw(3, 1, 4); lead > 0; lead--) {
                beginSeason();
            }
        }

        @Override
        public void report(int reported, long yield) {
            Terms.requireTurn(reported, reports++ / senders.size());
            omen = Terms.stir(omen, yield);
            if (reports % senders.size() == 0) {
                beginSeason();
            }
        }

        private void beginSeason() {
            if (season < seasons(terms)) {
                Future<Weather> forecast = almanac.foretell(Terms.stir(omen, season));
                for (Grower grower : growers) {
                    grower.tend(season, forecast);
                }
                season++;
            }
        }
    }

    private static final class Grove implements Grower {
        private final Terms terms;
        private final int id;
        private final Steward steward;
        private final Publisher results;
        private final Map<Long, Tree> treesByPlot = new HashMap<>();
        private final List<Tree> rows = new ArrayList<>();
        private final TreeMap<Long, Crop> crops = new TreeMap<>();
        private final Deque<Future<Weather>> forecasts = new ArrayDeque<>();
        private final Deque<Future<long[]>> pressings = new ArrayDeque<>();
        private long[] recordRain = new long[1];
        private long hash;
        private int due;
        private int pressed;

        Grove(Terms terms, int id, Steward steward, Publisher results) {
            this.terms = terms;
            this.id = id;
            this.steward = steward;
            this.results = results;
            hash = Terms.stir(terms.seed(), id);
        }

        @Override
        public void tend(int season, Future<Weather> forecast) {
            Terms.requireTurn(season, due++);
            // Some groves are large from the start, and others become so between two checkpoints.
            while (rows.size() < Math.min(terms.draw(10 + id, 5_000, 60_000), id % 2 == 0 ? 60_000 : 500 * due)) {
                rows.add(plant());
            }
            if (id == 1) {
                workThePress();
            }
            readWeather(season, forecast);
            for (int chore = 0; chore < CHORES_PER_SEASON; chore++) {
                doChore();
            }
            if (due % SEASONS_PER_CENSUS == 0) {
                terms.publish(results, "grower-" + id + "." + season, Long.toString(census()));
            }
            steward.report(season, hash);
        }

        private Tree plant() {
            hash = Terms.stir(hash, rows.size());
            Tree tree = new Tree(hash);
            treesByPlot.put(tree.plot, tree);
            return tree;
        }

        private void workThePress() {
            while (pressed < PRESSINGS_PER_SEASON * Math.min(seasons(terms), due + SEASONS_PRESSED_AHEAD)) {
                pressings.addLast(Idem.task(Orchards::press, Terms.stir(hash, pressed++)));
            }
            for (int i = 0; i < PRESSINGS_PER_SEASON; i++) {
                hash = sum(hash, pressings.removeFirst().get());
            }
        }

        private void readWeather(int season, Future<Weather> forecast) {
            Weather weather = forecast.get();
            hash = sum(sum(sum(hash, weather.rain()), weather.winds().getFirst()), recordRain);
            if ((season + id) % SEASONS_PER_RECORD == 0) {
                recordRain = weather.rain();
            }
            if (id % 3 == 0) {
                // If this copy were shared, the other growers on the node would see the change.
                long[] watered = forecast.get().rain();
                watered[Math.floorMod(hash, watered.length)]++;
                for (long drops : watered) {
                    hash += drops;
                }
            }
            if (id % 4 == 1) {
                forecasts.addLast(forecast);
                if (forecasts.size() > FORECASTS_KEPT) {
                    hash = sum(hash, forecasts.removeFirst().get().rain());
                }
            }
        }

        private void doChore() {
            int row = Math.floorMod(hash, rows.size());
            Tree tree = rows.get(row);
            hash = Terms.stir(hash, tree.stock.girth + tree.plot);
            switch (Math.floorMod(hash >> 8, 16)) {
                case 0 -> {
                    treesByPlot.remove(tree.plot);
                    rows.set(row, plant());
                }
                case 1 -> tree.stock = rows.get(Math.floorMod(hash >> 16, rows.size()));
                case 2, 3 -> {
                    crops.put(hash, new Crop(tree, "grade " + hash % 97, tree.girth));
                    if (crops.size() > CROPS_KEPT) {
                        crops.pollFirstEntry();
                    }
                }
                default -> tree.girth += hash >>> 40;
            }
        }

        /** It depends on the order of iteration, and on which references lead to the same tree. */
        private long census() {
            for (Tree tree : treesByPlot.values()) {
                hash = Terms.stir(hash, tree.girth + 3 * tree.stock.girth);
            }
            for (Crop crop : crops.values()) {
                hash = Terms.stir(
                        hash, crop.tree().girth + crop.weight() + crop.grade().hashCode());
            }
            return hash;
        }
    }
}
