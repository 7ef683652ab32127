package idem.verifier.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import idem.api.Program;
import idem.api.Wiring;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.refusal.RefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/** To the JVM, a Kotlin class is a final class whose source ends in {@code .kt}. */
class KotlinAdviceTest {
    @TempDir
    Path folder;

    @Test
    void onlyAKotlinClassIsToldOfDataClasses() throws IOException {
        assertThat(refusalIfCompiledFrom("Claims.kt")).contains("make Claim a data class");
        assertThat(refusalIfCompiledFrom("Claims.java"))
                .contains("use primitives")
                .doesNotContain("data class");
    }

    /** For Java 8, Kotlin writes a sealed interface as a plain one. */
    @Test
    void norIsAJavaInterfaceToldOfKotlinsTarget() throws IOException {
        assertThat(refusalIfCompiledFrom("Claims.kt")).contains("-jvm-target 17");
        assertThat(refusalIfCompiledFrom("Claims.java")).contains("Peril").doesNotContain("-jvm-target");
    }

    private String refusalIfCompiledFrom(String source) throws IOException {
        Path jar = folder.resolve(source + ".jar");
        try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
            for (Class<?> type : List.of(KotlinAdviceTest.class, Claims.class, Claim.class, Peril.class, Book.class)) {
                var node = new ClassNode();
                new ClassReader(type.getName()).accept(node, 0);
                node.sourceFile = source;
                var writer = new ClassWriter(0);
                node.accept(writer);
                out.putNextEntry(new JarEntry(node.name + ".class"));
                out.write(writer.toByteArray());
            }
        }
        return catchThrowableOfType(
                        RefusedException.class, () -> Verifier.check(ProgramSource.ofJar(jar), MemoryInput.EMPTY))
                .refusals()
                .toString();
    }

    public static final class Claim {}

    public interface Peril {}

    public interface Book {
        void take(Claim claim, Peril peril);
    }

    public static final class Claims implements Program {
        @Override
        public void wire(Wiring wiring) {
            var _ = wiring.create("book", Book.class, (_, _) -> {});
        }
    }
}
