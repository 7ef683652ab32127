package idem.corpus;

import java.math.MathContext;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Ways to observe an address, a cache or a launch's random order. */
final class Addresses {
    private Addresses() {}

    enum Colour {
        RED,
        GREEN,
        BLUE
    }

    static final class Thing {}

    record Holder(Colour colour, int[] cells, Thing thing) {}

    @Gives("1 2 1")
    public static final class IdentityHash extends Scenario {

        @Override
        public Object compute() {
            Thing first = new Thing();
            return first.hashCode() + " " + new Thing().hashCode() + " " + (pause(0) + first.hashCode());
        }
    }

    @Gives("idem.corpus.Addresses$Thing@1")
    public static final class DefaultToString extends Scenario {

        @Override
        public Object compute() {
            return new Thing();
        }
    }

    @Gives("true")
    public static final class EnumHash extends Scenario {

        @Override
        public Object compute() {
            return Colour.RED.hashCode() == "RED".hashCode();
        }
    }

    public static final class HashThroughTheJdk extends Scenario {

        @Override
        public Object compute() {
            Holder holder = new Holder(Colour.RED, new int[1], new Thing());
            return List.of(
                    holder.hashCode(),
                    List.of(Colour.BLUE).hashCode(),
                    Map.of(Colour.RED, Optional.of(DayOfWeek.MONDAY)).hashCode(),
                    Objects.hash(String.class, new Object()),
                    Arrays.deepHashCode(new Object[] {Colour.RED, new int[] {1}}),
                    MathContext.DECIMAL32.hashCode(),
                    new StringBuilder().hashCode(),
                    echo.hashCode());
        }
    }

    public static final class TextThroughTheJdk extends Scenario {

        @Override
        public Object compute() {
            Object[] things = {
                new int[0],
                new Object(),
                Optional.of(new Random(1)),
                Comparator.comparing(String::length),
                echo,
                new AtomicReference<>(new long[0])
            };
            return String.format("%s %h ", things[0], things[1])
                    + Arrays.toString(things)
                    + new StringBuilder().append(Map.of(1, things))
                    + new Holder(null, new int[0], null)
                    + new AssertionError(things).getMessage();
        }
    }

    public static final class InheritedHashAndText extends Scenario {
        static final class Colours extends ArrayList<Object> {
            @Override
            public int hashCode() {
                return super.hashCode() + 1;
            }
        }

        static final class Plain {
            @Override
            public int hashCode() {
                return super.hashCode() * 2;
            }
        }

        @Override
        public Object compute() {
            Colours colours = new Colours();
            colours.addAll(List.of(Colour.RED, new int[0], new Plain()));
            return colours.hashCode() + " " + colours + new Exception() {}.hashCode();
        }
    }

    public static final class HashByMethodReference extends Scenario {

        @Override
        public Object compute() {
            return Stream.of(Colour.RED, new Object(), (Runnable) () -> {})
                    .map(Object::hashCode)
                    .toList();
        }
    }

    public static final class ConstantHash extends Scenario {
        static final Thing SHARED = new Thing();

        @Override
        public Object compute() {
            return SHARED.hashCode() + " " + new Thing().hashCode();
        }
    }

    @Gives("{BLUE=0, RED=1, GREEN=2}")
    public static final class EnumKeys extends Scenario {

        @Override
        public Object compute() {
            Map<Colour, Integer> order = new HashMap<>();
            for (Colour colour : List.of(Colour.BLUE, Colour.RED, Colour.GREEN)) {
                order.put(colour, pause(order.size()));
            }
            return order + (order.containsKey(Colour.BLUE) ? "" : " lost");
        }
    }

    @Gives("[0, 1, 2, 3, 4, 5]")
    public static final class IdentityKeys extends Scenario {

        @Override
        public Object compute() {
            Map<Object, Integer> order = new HashMap<>() {};
            IntStream.range(0, 6).forEach(i -> order.put(new Object(), i));
            List<Integer> seen = new ArrayList<>();
            for (Object key : order.keySet()) {
                seen.add(pause(order.get(key)));
            }
            return seen;
        }
    }

    @Gives("[c, a, b]{z=1, y=2}[2, 1]")
    public static final class ImmutableSets extends Scenario {

        @Override
        public Object compute() {
            return "" + Set.of("c", "a", "b") + Map.copyOf(Map.of("z", 1, "y", 2)) + Set.copyOf(List.of(2, 1, 2));
        }
    }

    @Gives("[BLUE, RED]{BLUE=[BLUE], RED=[RED]}{BLUE=2, RED=0}")
    public static final class CollectedTables extends Scenario {

        @Override
        public Object compute() {
            List<Colour> colours = List.of(Colour.BLUE, Colour.RED);
            var grouping = Collectors.<Colour, Colour>groupingBy(colour -> colour);
            pause(0);
            return "" + colours.stream().collect(Collectors.toSet())
                    + colours.stream().collect(grouping)
                    + colours.stream().collect(Collectors.toUnmodifiableMap(colour -> colour, Colour::ordinal));
        }
    }

    @Gives("true true true")
    public static final class BoxesAndStrings extends Scenario {

        @Override
        public Object compute() {
            Integer large = 1000;
            String literal = "idem";
            Object empty = List.of();
            Integer again = pause(1000);
            return (large == again) + " " + (literal == new String("idem")) + " " + (empty == List.of());
        }
    }

    @Gives("Object Future Object")
    public static final class ClassesOfExecutors extends Scenario {

        @Override
        public Object compute() {
            return echo.getClass().getSimpleName() + " "
                    + echo.echo(1).getClass().getSimpleName() + " "
                    + Function.identity().getClass().getSimpleName();
        }
    }
}
