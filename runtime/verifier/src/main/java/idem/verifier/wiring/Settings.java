package idem.verifier.wiring;

import idem.api.Csv;
import idem.api.Input;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;

/** The settings that a wiring has declared, and their values. */
final class Settings {
    private static final String FILE = "settings.csv";
    private static final String KEY = "key";
    private static final String VALUE = "value";

    private record Reading(String key, Class<?> type) {}

    private final Input input;
    private final SortedSet<String> declared = new TreeSet<>();

    /** A wiring may ask once for each of its objects. */
    private final Map<Reading, Optional<Object>> values = new HashMap<>();

    Settings(Input input) {
        this.input = input;
    }

    void declare(String... keys) {
        declared.addAll(List.of(keys));
    }

    boolean areDeclared() {
        return !declared.isEmpty();
    }

    /** Declares the key, and has {@code reader} take its value from a row and a column. */
    <T> T get(String key, Class<T> type, T byDefault, BiFunction<Csv, String, T> reader) {
        declare(key);
        return values.computeIfAbsent(new Reading(key, type), _ -> rowOf(key).map(row -> reader.apply(row, VALUE)))
                .map(type::cast)
                .orElse(byDefault);
    }

    /** Throws if the program declares settings, and a row would have no effect. */
    void refuseStrays() {
        if (!areDeclared() || !input.has(FILE)) {
            return;
        }
        Set<String> met = new HashSet<>();
        for (Csv rows = Csv.open(input, FILE, KEY, VALUE); rows.next(); ) {
            String key = rows.trimmed(KEY);
            if (!declared.contains(key)) {
                throw rows.mustBe(KEY, "one of " + String.join(", ", declared));
            } else if (!met.add(key)) {
                throw rows.invalid(key + " is set twice");
            }
        }
    }

    private Optional<Csv> rowOf(String key) {
        if (input.has(FILE)) {
            for (Csv rows = Csv.open(input, FILE, KEY, VALUE); rows.next(); ) {
                if (rows.trimmed(KEY).equals(key)) {
                    return Optional.of(rows);
                }
            }
        }
        return Optional.empty();
    }
}
