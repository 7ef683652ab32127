package idem.verifier.code;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Spells out what {@code allowed.txt} admits of the JDK that is running, including what only a wildcard names. */
public final class AllowedMembers {
    private static final int VISIBLE = Opcodes.ACC_PUBLIC | Opcodes.ACC_PROTECTED;

    private final AllowList allowList;
    private final List<ClassNode> classes;

    public AllowedMembers(Hierarchy hierarchy) {
        allowList = new AllowList(hierarchy);
        Path base = FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules/java.base");
        try (Stream<Path> files = Files.walk(base.resolve("java"))) {
            classes = files.map(file -> base.relativize(file).toString())
                    .filter(file -> file.endsWith(".class"))
                    .sorted()
                    .map(file -> hierarchy.find(file.substring(0, file.length() - ".class".length())))
                    .filter(type -> (type.access & Opcodes.ACC_PUBLIC) != 0)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public List<Method> methods() {
        return classes.stream()
                .flatMap(type -> type.methods.stream().map(node -> new Method(type, node)))
                .filter(method -> method.is(VISIBLE) && allows(method.owner(), method.node().name, method.node().desc))
                .toList();
    }

    public List<Hierarchy.Field> fields() {
        return classes.stream()
                .flatMap(type -> type.fields.stream().map(node -> new Hierarchy.Field(type, node)))
                .filter(field -> (field.node().access & VISIBLE) != 0
                        && allows(field.owner(), field.node().name, field.node().desc))
                .toList();
    }

    /** {@return the classes that a program may extend or implement} */
    public List<ClassNode> parents() {
        return classes.stream()
                .filter(type -> allowList.allowsSubtypeOf(type.name))
                .toList();
    }

    private boolean allows(ClassNode owner, String name, String descriptor) {
        return allowList.allows(owner.name, name, descriptor);
    }
}
