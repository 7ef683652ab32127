package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Holds the stored records to {@code stored-shapes.txt}, which has a line for each field, kind and constant. Lines are added
 * to it, and a name in it may change. A number, or the type that goes with it, never does.
 */
class StoredShapesTest {
    /** The packages whose codecs write to a data folder. */
    private static final List<String> STORING = List.of("access", "consensus", "index", "ledger", "logs", "node");

    private static final Path LIST = Path.of("src/test/resources/idem/cluster/node/stored-shapes.txt");
    private static final String RETIRED = " retired";

    private final Set<Class<?>> seen = new HashSet<>();
    private final List<String> found = new ArrayList<>();
    private final List<String> faults = new ArrayList<>();
    private List<String> listed = List.of();

    @BeforeEach
    void describeWhatIsStored() throws Exception {
        listed = Files.readAllLines(LIST);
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
    void everythingStoredHasANumber() {
        assertThat(faults).isEmpty();
    }

    @Test
    void noNumberIsGivenTwice() {
        assertThat(found.stream().map(StoredShapesTest::numberIn)).doesNotHaveDuplicates();
        assertThat(listed.stream().map(StoredShapesTest::numberIn)).doesNotHaveDuplicates();
    }

    @Test
    void everyNumberKeepsItsMeaningAndItsType() {
        assertThat(listed.stream().filter(line -> !line.endsWith(RETIRED) && !found.contains(line)))
                .as(
                        "lines of %s that no longer hold. After a rename, change the name there. Otherwise stored bytes would"
                                + " be misread: use a new number, end the old line with '%s', and if a released build wrote it,"
                                + " raise FolderFormat.CURRENT and extend the importer",
                        LIST, RETIRED)
                .isEmpty();
    }

    @Test
    void everyNumberIsListed() throws IOException {
        List<String> added =
                found.stream().filter(line -> !listed.contains(line)).toList();
        Path copy = Files.write(Path.of("target/stored-shapes-to-add.txt"), added);

        assertThat(added)
                .as("lines to add to %s; they are also in %s", LIST, copy)
                .isEmpty();
    }

    private static String numberIn(String line) {
        return line.replaceFirst("(\\S+ \\d+).*", "$1");
    }

    private static List<Class<?>> storingClasses() throws Exception {
        List<Class<?>> classes = new ArrayList<>();
        for (String part : STORING) {
            Path sources = Path.of("..", part.equals("node") ? "node" : "control", "src/main/java");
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

    /** Returns a type's short name, and notes the members of it and of its parts. */
    private String describe(Type type) {
        if (type instanceof ParameterizedType generic) {
            return describe(generic.getRawType())
                    + Stream.of(generic.getActualTypeArguments())
                            .map(this::describe)
                            .collect(Collectors.joining(", ", "<", ">"));
        }
        Class<?> plain = (Class<?>) type;
        String name = plain.getTypeName().replaceFirst(".*\\.", "").replace('$', '.');
        if (!seen.add(plain)) {
            return name;
        }
        if (plain.isEnum()) {
            Stream.of(plain.getFields()).filter(Field::isEnumConstant).forEach(one -> note(name, one, one.getName()));
        } else if (plain.isRecord()) {
            for (RecordComponent field : plain.getRecordComponents()) {
                note(name, field, field.getName() + ": " + describe(field.getGenericType()));
                if (field.getAnnotatedType().isAnnotationPresent(Nullable.class) && canBeEmpty(field.getType())) {
                    faults.add(name + "." + field.getName() + " can't be null, since it is read as empty when absent");
                }
            }
        } else if (plain.isSealed() && !plain.getName().startsWith("java.")) {
            RecordCodec.kindsOf(plain).forEach(kind -> note(name, kind, describe(kind)));
        }
        return name;
    }

    private void note(String owner, AnnotatedElement member, String meaning) {
        Tag tag = member.getAnnotation(Tag.class);
        if (tag == null) {
            faults.add(owner + " needs a @Tag on " + meaning);
        } else {
            found.add(owner + " " + tag.value() + " " + meaning);
        }
    }

    private static boolean canBeEmpty(Class<?> type) {
        return type == String.class
                || type.isArray()
                || Collection.class.isAssignableFrom(type)
                || Map.class.isAssignableFrom(type);
    }
}
