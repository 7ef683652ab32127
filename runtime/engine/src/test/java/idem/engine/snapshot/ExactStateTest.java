package idem.engine.snapshot;

import static idem.engine.snapshot.NoExternals.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.snapshot.states.Library;
import idem.engine.snapshot.states.State;
import idem.engine.snapshot.states.Structures;
import idem.verifier.ProgramLoader;
import idem.verifier.heap.StaticObjects;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored state must behave as one that was never written. */
class ExactStateTest {
    static List<String> states() {
        return Stream.of(Structures.class, Library.class)
                .flatMap(group -> Arrays.stream(group.getClasses()))
                .filter(State.class::isAssignableFrom)
                .map(Class::getName)
                .sorted()
                .toList();
    }

    /** A state is written whole, in pages, or in pages once it has been begun whole. */
    private static final List<Integer> SMALL_REFERENCES = List.of(Integer.MAX_VALUE, 0, 5);

    static Stream<Arguments> cases() {
        return states().stream().flatMap(name -> SMALL_REFERENCES.stream().map(small -> Arguments.of(name, small)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void survivesTwoMovesBetweenLoaders(String name, int small) throws Exception {
        StaticObjects first = load();
        StaticObjects second = load();
        StaticObjects third = load();
        Object original = create(name, first);

        var tracker = new Tracker();
        Object once = read(write(original, first, new Tracker(), small), second, tracker);
        Object moved = read(write(once, second, tracker, small), third, new Tracker());

        String expected = observe(create(name, load()));
        assertThat(moved.getClass().getClassLoader()).isSameAs(third.loader());
        assertThat(observe(moved)).isEqualTo(expected);
        assertThat(observe(original)).as("the state that was written").isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("states")
    void mayComeFromAClient(String name) throws Exception {
        StaticObjects client = load();
        byte[] image = write(create(name, client), client, new Tracker(), Integer.MAX_VALUE);

        assertThat(observe(ImageReader.fromClient(load(), image).readGraph(NONE)))
                .isEqualTo(observe(create(name, load())));
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, 0})
    void survivesAMoveToAJvmWithOtherHashesAndFieldOffsets(int small, @TempDir Path folder) throws Exception {
        for (String name : states()) {
            StaticObjects program = load();
            Files.write(folder.resolve(name), write(create(name, program), program, new Tracker(), small));
        }

        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:hashCode=3",
                        "-XX:+UseCompactObjectHeaders",
                        "-XX:-UseCompressedOops",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OtherJvm.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(other.getInputStream().readAllBytes());

        assertThat(other.waitFor()).as(output).isZero();
        for (String name : states()) {
            assertThat(Files.readString(folder.resolve(name))).as(name).isEqualTo(observe(create(name, load())));
        }
    }

    /** Replaces each image in a folder by what its state does. */
    static final class OtherJvm {
        public static void main(String[] arguments) throws Exception {
            for (String name : states()) {
                Path file = Path.of(arguments[0], name);
                Files.writeString(file, observe(read(Files.readAllBytes(file), load(), new Tracker())));
            }
        }
    }

    private static Object create(String name, StaticObjects program) throws ReflectiveOperationException {
        return program.loader().loadClass(name).getConstructor().newInstance();
    }

    private static String observe(Object state) {
        return (String) ((Supplier<?>) state).get();
    }

    private static byte[] write(Object state, StaticObjects program, Tracker tracker, int smallReferences) {
        ImageWriter out = new ImageWriter(program, ImageChain.EMPTY, new Paging(smallReferences, 1));
        out.writeGraph(state, NONE, tracker);
        return out.finish().blob();
    }

    private static Object read(byte[] blob, StaticObjects program, Tracker tracker) {
        return new ImageReader(program, List.of(blob)).readGraph(NONE, tracker);
    }

    private static StaticObjects load() throws Exception {
        SortedMap<String, byte[]> classes = new TreeMap<>();
        try (Stream<Path> files = Files.list(
                Path.of(State.class.getResource("State.class").toURI()).getParent())) {
            for (Path file : files.toList()) {
                String simpleName = file.getFileName().toString().replace(".class", "");
                classes.put(State.class.getPackageName() + "." + simpleName, Files.readAllBytes(file));
            }
        }
        return StaticObjects.of(classes, new ProgramLoader(classes));
    }
}
