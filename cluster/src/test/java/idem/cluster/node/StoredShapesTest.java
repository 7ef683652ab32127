package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stored records have no versions, so a change to any of them must be a new {@link FolderFormat}. */
class StoredShapesTest {
    /** The packages whose codecs write to a data folder. */
    private static final List<String> STORING = List.of("consensus", "index", "ledger", "node");

    private final SortedMap<String, String> shapes = new TreeMap<>();

    @Test
    void whatIsStoredHasTheShapesOfItsFormat() throws Exception {
        describe(Outcome.class);
        for (Class<?> type : storingClasses()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getType() == RecordCodec.class) {
                    describe(field.getGenericType());
                }
            }
        }
        List<String> lines = List.copyOf(shapes.values());
        String name = "format-" + FolderFormat.CURRENT + ".txt";
        Path found = Files.write(Path.of("target", name), lines);
        Path kept = Path.of("src/test/resources/idem/cluster/node", name);

        assertThat(lines)
                .as(
                        "the stored records; if any folder has this format, raise FolderFormat.CURRENT, and see that"
                                + " DiskReader still reads the older ones; then copy %s to %s",
                        found, kept)
                .containsExactlyElementsOf(Files.readAllLines(kept));
    }

    private static List<Class<?>> storingClasses() throws Exception {
        Path sources = Path.of("src/main/java");
        List<Class<?>> classes = new ArrayList<>();
        for (String part : STORING) {
            try (Stream<Path> files = Files.walk(sources.resolve("idem/cluster/" + part))) {
                for (Path file : files.toList()) {
                    String name = sources.relativize(file).toString().replace('/', '.');
                    if (name.endsWith(".java") && !name.contains("package-info")) {
                        Class<?> outer = Class.forName(
                                name.replace(".java", ""), false, StoredShapesTest.class.getClassLoader());
                        classes.addAll(List.of(outer.getNestMembers()));
                    }
                }
            }
        }
        return classes;
    }

    /** Returns a type's short name, and notes its shape and those of its parts. */
    private String describe(Type type) {
        if (type instanceof ParameterizedType generic) {
            return describe(generic.getRawType())
                    + Stream.of(generic.getActualTypeArguments())
                            .map(this::describe)
                            .collect(Collectors.joining(", ", "<", ">"));
        }
        Class<?> plain = (Class<?>) type;
        String name = plain.getTypeName().replaceFirst(".*\\.", "").replace('$', '.');
        boolean shaped = plain.isRecord() || plain.isEnum() || plain.isSealed();
        if (shaped && shapes.putIfAbsent(plain.getName(), "") == null) {
            shapes.put(plain.getName(), name + partsOf(plain).collect(Collectors.joining(", ", "(", ")")));
        }
        return name;
    }

    private Stream<String> partsOf(Class<?> type) {
        if (type.isEnum()) {
            return Stream.of(type.getEnumConstants()).map(constant -> ((Enum<?>) constant).name());
        }
        return type.isRecord()
                ? Stream.of(type.getRecordComponents())
                        .map(part -> describe(part.getGenericType()) + " " + part.getName())
                : Stream.of(type.getPermittedSubclasses())
                        .sorted(Comparator.comparing(Class::getName))
                        .map(this::describe);
    }
}
