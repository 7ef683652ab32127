package idem.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Wiring;
import idem.examples.hello.Hello;
import idem.examples.tree.Tree;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;

class ProgramSourceTest {
    private static final String ENTRY = Jars.pathOf(Hello.class.getName());

    private final Map<String, byte[]> hello = Jars.entriesOf(Hello.class);

    @TempDir
    Path folder;

    private CheckedProgram check(byte[] jar) throws IOException {
        return Verifier.check(ProgramSource.ofJar(Files.write(folder.resolve("program.jar"), jar)), MemoryInput.EMPTY);
    }

    private void assertBad(byte[] jar, String message) {
        assertThatThrownBy(() -> check(jar))
                .isInstanceOf(BadProgramException.class)
                .hasMessageContaining(message);
    }

    @Test
    void librariesAreShadedNestedOrOnTheClassPath() throws IOException {
        assertThat(check(Jars.zip(hello)).objects()).hasSize(2);
        byte[] entry = hello.remove(ENTRY);
        assertThat(check(Jars.zip(Map.of(ENTRY, entry, "lib/rest.jar", Jars.zip(hello))))
                        .objects())
                .hasSize(2);
        Files.write(folder.resolve("the rest.jar"), Jars.zip(Jars.withManifest(hello, "Class-Path: program.jar")));
        byte[] thin = Jars.zip(Jars.withManifest(Map.of(ENTRY, entry), "Class-Path: gone.jar the%20rest.jar"));
        assertThat(check(thin).objects()).hasSize(2);
    }

    @Test
    void theManifestChoosesAmongPrograms() throws IOException {
        assertBad(Jars.zip(Map.of("readme", new byte[0])), "has no public class that implements idem.api.Program");
        hello.putAll(Jars.entriesOf(Tree.class));
        assertBad(Jars.zip(hello), "has 2 programs");
        assertBad(Jars.zip(Jars.withManifest(hello, "Idem-Program: a.B")), "has no class a.B");
        assertThat(check(Jars.zip(Jars.withManifest(hello, "Idem-Program: " + Tree.class.getName())))
                        .classes())
                .containsKey(Tree.class.getName())
                .doesNotContainKey(Hello.class.getName());
    }

    @Test
    void classesPosingAsTheApiOrTheJdkAreNeverUsed() throws IOException, ClassNotFoundException {
        for (Class<?> victim : List.of(Wiring.class, Object.class, String.class)) {
            hello.put(Jars.pathOf(victim.getName()), hello.get(ENTRY));
        }
        ClassLoader loader = check(Jars.zip(hello)).loader();
        assertThat(loader.loadClass(Wiring.class.getName())).isSameAs(Wiring.class);
        assertThat(loader.loadClass(Hello.class.getName())).isNotSameAs(Hello.class);
        assertThatThrownBy(() -> loader.loadClass(Verifier.class.getName())).isInstanceOf(ClassNotFoundException.class);
    }

    @Test
    void aTruncatedJarIsAnError() throws IOException {
        byte[] jar = Jars.zip(hello);
        for (int length = 0; length < jar.length; length += 97) {
            assertBad(Arrays.copyOf(jar, length), "is not a usable jar");
        }
    }

    @Test
    void bombsAreDefused() throws IOException {
        assertBad(Jars.zip(Map.of("Big.class", new byte[17 << 20])), "unpacks to more than");
        byte[] small = Jars.zip(Map.of("padding", new byte[8 << 20]));
        Map<String, byte[]> many = new TreeMap<>();
        for (int i = 0; i < 40; i++) {
            many.put(i + ".jar", small);
        }
        assertBad(Jars.zip(many), "unpacks to more than");
        for (int depth = 0; depth < 6; depth++) {
            small = Jars.zip(Map.of("inner.jar", small));
        }
        assertBad(small, "nested more than");
    }

    @Test
    void codeThatTheJvmRejectsIsAnError() throws IOException {
        ClassNode type = new ClassNode();
        new ClassReader(hello.get(ENTRY)).accept(type, 0);
        // A constructor that returns without calling its superclass's is wrong in a way that only the JVM looks for.
        type.methods.stream().filter(method -> method.name.equals("<init>")).forEach(method -> {
            method.instructions.clear();
            method.localVariables = null;
            method.instructions.add(new InsnNode(Opcodes.RETURN));
        });
        ClassWriter writer = new ClassWriter(0);
        type.accept(writer);
        hello.put(ENTRY, writer.toByteArray());
        assertBad(Jars.zip(hello), "loading the program met a class that is missing or malformed");
    }

    @Test
    void mutatedJarsAndClassesEndInAVerdict() throws IOException {
        Random random = new Random(3);
        List<byte[]> seeds = JarFuzzer.seeds();
        Set<String> verdicts = new HashSet<>();
        for (int round = 0; round < 250; round++) {
            byte[] input = seeds.get(round % seeds.size()).clone();
            input[random.nextInt(input.length)] = (byte) random.nextInt();
            verdicts.add(JarFuzzer.verdictOn(input));
        }
        assertThat(verdicts).contains("accepted", "BadProgramException");
    }

    @Test
    void eachKindOfDamageThatTheFuzzerReachedIsTurnedAway() throws IOException, URISyntaxException {
        try (Stream<Path> corpus =
                Files.list(Path.of(getClass().getResource("fuzz-corpus").toURI()))) {
            assertThat(corpus.toList())
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(JarFuzzer.verdictOn(Files.readAllBytes(file)))
                            .isNotEqualTo("accepted"));
        }
    }
}
