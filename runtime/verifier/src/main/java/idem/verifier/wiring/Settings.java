package idem.verifier.wiring;

import idem.api.Csv;
import idem.api.Input;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The settings that a wiring has declared, and their values. */
public final class Settings {
    private static final String FILE = "settings.csv";
    private static final String KEY = "key";
    private static final String VALUE = "value";

    private static final Set<String> DECLARING = Set.of("idem/api/Wiring.setting", "idem/api/Input.declareSettings");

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

    /** Says whether a program's checked classes declare any. A client can ask even if a node will run the wiring. */
    public static boolean areDeclaredIn(Collection<byte[]> classFiles) {
        return classFiles.stream()
                .flatMap(bytes -> {
                    var type = new ClassNode();
                    new ClassReader(bytes).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
                    return type.methods.stream();
                })
                .flatMap(method -> Stream.of(method.instructions.toArray()))
                .anyMatch(instruction ->
                        instruction instanceof MethodInsnNode call && DECLARING.contains(call.owner + "." + call.name));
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
        if (declared.isEmpty() || !input.has(FILE)) {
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
