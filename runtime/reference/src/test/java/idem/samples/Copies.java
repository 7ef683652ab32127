package idem.samples;

import idem.api.Future;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Sends every kind of value there and back. */
public final class Copies implements Program {
    public enum Colour {
        RED,
        BLUE
    }

    public record Primitives(boolean z, byte b, short s, char c, int i, long l, float f, double d) {}

    public record Everything(
            Primitives primitives,
            String text,
            BigInteger big,
            BigDecimal exact,
            Colour colour,
            Map<String, Optional<Long>> map,
            Set<Character> set,
            Future<Short> ready,
            byte[] bytes,
            float[][] floats,
            String[] texts) {
        String show() {
            return primitives
                    + text
                    + big
                    + exact
                    + colour
                    + map
                    + set
                    + ready.get()
                    + Arrays.toString(bytes)
                    + Arrays.toString(floats[0])
                    + texts[0]
                    + texts[1];
        }
    }

    public record Knot(List<Knot> next) {}

    public interface Mirror {
        Future<Everything> reflect(Everything value);

        Future<List<Integer>> extend(List<Integer> list);

        void untie(Knot knot);
    }

    static final class PlainMirror implements Mirror {
        @Override
        public Future<Everything> reflect(Everything value) {
            return Future.of(value);
        }

        @Override
        public Future<List<Integer>> extend(List<Integer> list) {
            list.add(2);
            return Future.of(list);
        }

        @Override
        public void untie(Knot knot) {}
    }

    @Override
    public void wire(Wiring wiring) {
        Publisher results = wiring.publisher("*");
        Mirror mirror = wiring.create("mirror", Mirror.class, new PlainMirror());
        wiring.create("sender", Endings.Task.class, () -> send(mirror, results)).run();
    }

    private static void send(Mirror mirror, Publisher results) {
        Map<String, Optional<Long>> map = new LinkedHashMap<>();
        map.put("z", Optional.of(-5L));
        map.put("a", Optional.empty());
        Everything sent = new Everything(
                new Primitives(true, (byte) -1, (short) -2, '\uffff', -3, Long.MIN_VALUE + 1, -0f, Double.MIN_VALUE),
                "\u00e9t\u00e9",
                BigInteger.TEN.pow(30).negate(),
                new BigDecimal("1.50"),
                Colour.BLUE,
                map,
                new LinkedHashSet<>(List.of('y', 'x')),
                Future.of((short) -9),
                new byte[] {-1, 2, -3, 4, -5},
                new float[][] {{1.5f, Float.NaN}},
                new String[] {null, ""});
        results.publish("sent", sent.show());
        results.publish("back", mirror.reflect(sent).get().show());

        List<Integer> list = List.of(1);
        Future<List<Integer>> extended = mirror.extend(list);
        List<Integer> first = extended.get();
        extended.get().clear();
        results.publish("isolated", list + " " + first + " " + extended.get());

        Knot knot = new Knot(new ArrayList<>());
        knot.next().add(knot);
        try {
            mirror.untie(knot);
        } catch (IllegalArgumentException e) {
            results.publish("cyclic", e.getMessage());
        }
    }
}
