package idem.testkit.simulation;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;

/** Tokens go round a ring of stops, each of which keeps a table. A token is nearly always in flight. */
public final class Ring implements Program {
    private static final int LAPS_PER_REPORT = 10;

    /**
     * @param filled whether a table begins as noise, which takes its full size in a checkpoint, or as zeros, which take none
     */
    private record Shape(int stops, int tokens, int laps, int tableWords, boolean filled) {}

    public interface Stop {
        void take(long token);
    }

    @Override
    public void wire(Wiring wiring) {
        Map<String, Integer> settings = new HashMap<>();
        new String(wiring.input().bytes("settings.csv"), StandardCharsets.UTF_8)
                .lines()
                .skip(1)
                .map(row -> row.split(",", -1))
                .forEach(cells -> settings.put(cells[0], Integer.valueOf(cells[1])));
        ToIntFunction<String> setting = key -> Objects.requireNonNull(settings.get(key), key);
        var shape = new Shape(
                setting.applyAsInt("stops"),
                setting.applyAsInt("tokens"),
                setting.applyAsInt("laps"),
                setting.applyAsInt("table_words"),
                setting.applyAsInt("filled") == 1);
        List<Stop> ring = new ArrayList<>();
        for (int i = 0; i < shape.stops(); i++) {
            ring.add(wiring.declare("stop-" + i, Stop.class));
        }
        for (int i = 0; i < shape.stops(); i++) {
            Stop next = ring.get((i + 1) % shape.stops());
            wiring.define(ring.get(i), new Table(shape, i, next, wiring.publisher("stop-" + i + ".*")));
        }
        for (int token = 0; token < shape.tokens(); token++) {
            ring.getFirst().take(token);
        }
    }

    private static final class Table implements Stop {
        private final Shape shape;
        private final int id;
        private final Stop next;
        private final Publisher results;
        private final long[] words;
        private int taken;

        Table(Shape shape, int id, Stop next, Publisher results) {
            this.shape = shape;
            this.id = id;
            this.next = next;
            this.results = results;
            words = new long[shape.tableWords()];
            for (int i = 0; shape.filled() && i < words.length; i++) {
                words[i] = (i + 1) * 0x9E3779B97F4A7C15L + id;
            }
        }

        @Override
        public void take(long token) {
            taken++;
            // Every part of a filled table changes in the end, so some epochs store all of it and others little.
            int step = shape.filled() ? 512 : words.length;
            long sum = token;
            for (int i = taken % 3 == 0 ? 0 : words.length - 1; i < words.length; i += step) {
                sum = 31 * sum + words[i] + 1;
                words[i] = sum;
            }
            if (id == 0 && taken % (LAPS_PER_REPORT * shape.tokens()) == 0) {
                results.publish("stop-0." + taken, Long.toString(sum));
            }
            if (taken <= shape.laps() * shape.tokens()) {
                next.take(sum);
            }
        }
    }
}
