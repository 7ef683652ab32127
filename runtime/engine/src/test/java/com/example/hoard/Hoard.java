package com.example.hoard;

import idem.api.Future;
import idem.api.Program;
import idem.api.Wiring;
import java.math.BigDecimal;
import java.util.*;
import java.util.function.*;
import java.util.regex.Pattern;
import java.util.stream.*;

/** A program whose one object keeps things that are hard to copy. */
public final class Hoard implements Program {
    public interface Reporter {
        Future<String> report();
    }

    enum Peril {
        WIND,
        FLOOD,
        FIRE
    }

    record Key(Peril peril, int year) {}

    record Rate(BigDecimal value) {}

    public static final class Keeper implements Reporter {
        private static final Map<Peril, Rate> RATES = Map.of(
                Peril.WIND,
                new Rate(BigDecimal.ONE),
                Peril.FLOOD,
                new Rate(BigDecimal.TWO),
                Peril.FIRE,
                new Rate(BigDecimal.TEN));

        private final Rate rate = RATES.get(Peril.FLOOD);
        private final Object token = new Object();
        private final Set<Object> keys =
                new HashSet<>(List.of(token, new Key(Peril.FIRE, 1), List.of(Peril.WIND), Peril.FLOOD));
        private final Iterator<Peril> constants = RATES.keySet().iterator();
        private final Iterator<Integer> flattened = Stream.iterate(1, i -> i + 1)
                .flatMap(i -> Stream.of(i, -i))
                .takeWhile(i -> i < 4)
                .iterator();
        private final Iterator<Integer> joined = IntStream.concat(
                        "abc".chars(), IntStream.of(3, 1).sorted())
                .boxed()
                .iterator();
        private final DoubleUnaryOperator scaled = ((DoubleUnaryOperator) Math::sqrt).andThen(x -> x * 3);
        private final Predicate<String> digits = Pattern.compile("\\d+").asMatchPredicate();
        private final List<Collector<Key, ?, ?>> collectors = List.of(
                Collectors.groupingBy(Key::peril, Collectors.summingDouble(Key::year)),
                Collectors.toMap(Key::year, Key::peril),
                Collectors.teeing(Collectors.counting(), Collectors.toSet(), (count, set) -> count + " " + set),
                Collectors.minBy(Comparator.comparing(Key::peril).thenComparingLong(Key::year)));

        Keeper() {
            constants.next();
            flattened.next();
            joined.next();
        }

        @Override
        public Future<String> report() {
            List<Object> seen = new ArrayList<>(List.of(
                    rate == RATES.get(Peril.FLOOD),
                    keys.remove(token),
                    keys.contains(new Key(Peril.FIRE, 1)),
                    keys.contains(List.of(Peril.WIND)),
                    keys.contains(Peril.FLOOD),
                    keys,
                    scaled.applyAsDouble(2),
                    digits.test("12")));
            constants.forEachRemaining(seen::add);
            flattened.forEachRemaining(seen::add);
            joined.forEachRemaining(seen::add);
            for (Collector<Key, ?, ?> collector : collectors) {
                seen.add(Stream.of(new Key(Peril.FIRE, 1), new Key(Peril.WIND, 2))
                        .collect(collector));
            }
            return Future.of(seen.toString());
        }
    }

    @Override
    public void wire(Wiring wiring) {
        wiring.create("keeper", Reporter.class, new Keeper()).report();
    }
}
