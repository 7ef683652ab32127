package idem.testkit.simulation;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Readers keep shared parts of every kind and size from several editions of an atlas, and wait in the middle of loops over them.
 * Scribblers beside them write in their copies of the same values, and ask which object is which.
 */
public final class Atlases implements Program {
    public record Town(int id, long people) {}

    /** Each stage of a route is a part that holds all the later ones. */
    public record Stage(int[] heights, Optional<Stage> next) {}

    public record Atlas(List<Town> towns, long[][] grid, List<String> names, byte[] picture, Stage route) {}

    public record Edition(Future<Atlas> atlas, Future<String> preface, Future<Map<Integer, long[]>> sheets) {}

    public interface Press {
        Future<Atlas> atlas(int edition, int scale);

        Future<String> preface(int edition, int scale);

        Future<Map<Integer, long[]>> sheets(int edition, int scale);
    }

    public interface Echo {
        Future<Long> echo(long value);
    }

    public interface Owner {
        void buy(int number, Edition edition);

        Future<Long> study(int day);
    }

    public interface Shop {
        void trade(int editions, int days, int scale);
    }

    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "readers", "editions", "days", "scale");
        Press press = wiring.create("press", Press.class, new Printer());
        List<Owner> owners = new ArrayList<>();
        for (int i = 0; i < sizes.get("readers", 1, 5); i++) {
            Echo echo = wiring.create("echo-" + i, Echo.class, value -> Future.of(Scramble.mix(value)));
            owners.add(wiring.create("reader-" + i, Owner.class, new Reader(i, echo)));
        }
        for (int i = 0; i < 2; i++) {
            owners.add(wiring.create("scribbler-" + i, Owner.class, new Scribbler()));
        }
        wiring.create("shop", Shop.class, new Counter(press, owners, wiring.publisher("day-*")))
                .trade(sizes.get("editions", 1, 5), sizes.get("days", 1, 3), sizes.get("scale", 1, 1));
    }

    private record Printer() implements Press {
        @Override
        public Future<Atlas> atlas(int edition, int scale) {
            List<Town> towns = new ArrayList<>();
            List<String> names = new ArrayList<>();
            long[][] grid = new long[4 * scale][];
            for (int i = 0; i < (edition % 2 == 0 ? 30 : 200) * scale; i++) {
                towns.add(new Town(i, Scramble.mix(edition + i)));
            }
            for (int i = 0; i < grid.length; i++) {
                grid[i] = row(edition + i, i % 4 == 0 ? 600 : 20 * (i % 4));
                names.add(("\u0416" + edition + i).repeat(i % 4 == 1 ? 700 : 15 * i % 60));
            }
            byte[] picture = new byte[4099 * scale];
            picture[edition] = 1;
            var route = new Stage(new int[] {edition}, Optional.empty());
            for (int i = 0; i < 12; i++) {
                int[] heights = new int[1 + 30 * i];
                heights[0] = edition * i;
                route = new Stage(heights, Optional.of(route));
            }
            return Future.of(new Atlas(towns, grid, names, picture, route));
        }

        @Override
        public Future<String> preface(int edition, int scale) {
            return Future.of(("edition " + edition).repeat(300 * scale));
        }

        @Override
        public Future<Map<Integer, long[]>> sheets(int edition, int scale) {
            Map<Integer, long[]> sheets = new HashMap<>();
            for (int i = 0; i < 3; i++) {
                sheets.put(i, row(edition - i, 5 + 300 * i * scale));
            }
            return Future.of(sheets);
        }

        private static long[] row(int seed, int length) {
            long[] row = new long[length];
            for (int i = 0; i < length; i += 7) {
                row[i] = Scramble.mix(31L * seed + i);
            }
            return row;
        }
    }

    private static final class Reader implements Owner {
        private final int id;
        private final Echo echo;
        private final List<long[]> rows = new ArrayList<>();
        private final List<Town> visited = new ArrayList<>();
        private Atlas atlas;
        private List<Town> towns;
        private Stage stage;
        private String preface;
        private Map<Integer, long[]> sheets;

        Reader(int id, Echo echo) {
            this.id = id;
            this.echo = echo;
        }

        @Override
        public void buy(int number, Edition edition) {
            Atlas bought = edition.atlas().get();
            towns = bought.towns();
            if (number % (1 + id % 4) == 0) {
                atlas = bought;
                preface = edition.preface().get();
            }
            if (number % (1 + id % 3) == 0) {
                sheets = edition.sheets().get();
                stage = bought.route();
            }
            rows.add(bought.grid()[(id + number) % 4]);
            visited.add(towns.get(id % towns.size()));
        }

        @Override
        public Future<Long> study(int day) {
            long sum = preface.length() + preface.charAt(8) + atlas.picture()[day % 5];
            int left = 24;
            for (Town town : towns) {
                sum = 31 * sum + (left % 12 == 0 ? echo.echo(town.people()).get() : town.id());
                if (--left == 0) {
                    break;
                }
            }
            for (long[] row : rows) {
                sum = 31 * sum + row[7 * (day % 3)] + row.length;
            }
            for (Town town : visited) {
                sum += town.people();
            }
            sum += atlas.names().get(day % 4).hashCode()
                    + atlas.grid()[day % 4][14]
                    + atlas.towns().getLast().people();
            sum += sheets.get(day % 3)[0] + stage.heights()[0];
            stage = stage.next().isPresent() ? stage.next().get() : atlas.route();
            return Future.of(sum);
        }
    }

    private static final class Scribbler implements Owner {
        private Atlas first;
        private Atlas second;
        private long[] row;

        @Override
        public void buy(int number, Edition edition) {
            first = edition.atlas().get();
            second = edition.atlas().get();
            row = first.grid()[0];
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // A restore must keep identities.
        public Future<Long> study(int day) {
            row[0] += day;
            first.picture()[day % 5]++;
            second.towns().add(new Town(day, day));
            long same = (row == first.grid()[0] ? 1 : 0) + (first.route() == second.route() ? 2 : 0);
            return Future.of(same
                    + 4 * (first.grid()[0][0] - second.grid()[0][0])
                    + second.picture()[day % 5]
                    + first.towns().size());
        }
    }

    private record Counter(Press press, List<Owner> owners, Publisher results) implements Shop {
        @Override
        public void trade(int editions, int days, int scale) {
            for (int day = 0; day < editions * days; day++) {
                if (day % days == 0) {
                    int number = day / days;
                    var edition = new Edition(
                            press.atlas(number, scale), press.preface(number, scale), press.sheets(number, scale));
                    for (Owner owner : owners) {
                        owner.buy(number, edition);
                    }
                }
                List<Future<Long>> sums = new ArrayList<>();
                for (Owner owner : owners) {
                    sums.add(owner.study(day));
                }
                long all = 0;
                for (Future<Long> sum : sums) {
                    all = 31 * all + sum.get();
                }
                results.publish("day-" + day, Long.toString(all));
            }
        }
    }
}
