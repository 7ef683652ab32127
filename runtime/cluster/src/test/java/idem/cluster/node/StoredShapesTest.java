package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.store.Sha256;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stored records have no versions, so any change is a new {@link FolderFormat}, and may only add to the earlier ones. */
class StoredShapesTest {
    /** The packages whose codecs write to a data folder. */
    private static final List<String> STORING = List.of("consensus", "index", "ledger", "node");

    private final SortedMap<String, String> shapes = new TreeMap<>();

    /** The shapes of enums and sealed interfaces, which may grow at their ends. */
    private final List<String> choices = new ArrayList<>();

    @BeforeEach
    void describeWhatIsStored() throws Exception {
        describe(Outcome.class);
        for (Class<?> type : storingClasses()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getType() == RecordCodec.class) {
                    describe(field.getGenericType());
                }
            }
        }
    }

    @Test
    void whatIsStoredHasTheShapesOfItsFormat() throws IOException {
        List<String> lines = List.copyOf(shapes.values());
        Path kept = listOf(FolderFormat.CURRENT);
        Path found = Files.write(Path.of("target").resolve(kept.getFileName()), lines);

        assertThat(lines)
                .as(
                        "the stored records; if any folder has this format, raise FolderFormat.CURRENT; then copy %s to %s",
                        found, kept)
                .containsExactlyElementsOf(Files.readAllLines(kept));
    }

    @Test
    void itOnlyAddsToEachEarlierFormat() throws IOException {
        for (int format = 1; format < FolderFormat.CURRENT; format++) {
            for (String old : Files.readAllLines(listOf(format))) {
                String withMoreKinds = old.substring(0, old.length() - 1) + ", ";
                assertThat(shapes.containsValue(old) || choices.stream().anyMatch(now -> now.startsWith(withMoreKinds)))
                        .as(
                                "format %d has %s; keep its fields, add constants last, and mark new kinds @Since",
                                format, old)
                        .isTrue();
            }
        }
    }

    @Test
    void theListOfTheFirstFormatIsAsItWasReleased() throws IOException {
        assertThat(Sha256.of(Files.readAllBytes(listOf(1)))).startsWith("a36dc80407a9b707");
    }

    private static Path listOf(int format) {
        return Path.of("src/test/resources/idem/cluster/node", "format-" + format + ".txt");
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
            if (!plain.isRecord()) {
                choices.add(shapes.get(plain.getName()));
            }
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
                : RecordCodec.kindsOf(type).stream().map(this::describe);
    }
}
