package idem.engine.reuse;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A program's classes without their lines and the names of their variables. A program can't read a stack trace, so those show only
 * in logs and failures, and no task with either is remembered.
 */
final class ParsedClasses {
    static final String INITIALIZER = "<clinit>";

    private final Map<String, ClassNode> byName = new HashMap<>();
    private final IdentityHashMap<MethodNode, byte[]> hashes = new IdentityHashMap<>();
    private final Hashing hashing = new Hashing();

    ParsedClasses(Collection<byte[]> classFiles) {
        for (byte[] classFile : classFiles) {
            var type = new ClassNode();
            new ClassReader(classFile).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
            byName.put(type.name, type);
        }
    }

    Collection<ClassNode> all() {
        return byName.values();
    }

    /** Returns null for a class of the JDK's or Idem's. */
    @Nullable
    ClassNode find(String internalName) {
        return byName.get(internalName);
    }

    /** Lists a class and all its supertypes, as far as they are the program's. */
    Set<ClassNode> ancestryOf(String internalName) {
        Set<ClassNode> ancestry = new LinkedHashSet<>();
        addAncestry(internalName, ancestry);
        return ancestry;
    }

    static List<String> parentsOf(ClassNode type) {
        List<String> parents = new ArrayList<>(type.interfaces);
        parents.add(type.superName);
        return parents;
    }

    /** A method gets a constant pool of its own, so that its neighbours don't show in it. */
    byte[] hashOf(MethodNode method) {
        return hashes.computeIfAbsent(method, _ -> {
            var out = new ClassWriter(0);
            out.visit(Opcodes.V21, 0, "method", null, null, null);
            method.accept(out);
            return hashing.add(out.toByteArray()).finish();
        });
    }

    /**
     * Covers what {@code Class} can tell a program, some of the fields, and what follows from the mere presence of methods.
     *
     * @param listsMethods whether the platform may look at the names of all its methods
     */
    byte[] hashOf(ClassNode type, Predicate<FieldNode> matters, boolean listsMethods) {
        var out = new ClassWriter(0);
        out.visit(type.version, type.access, type.name, null, type.superName, type.interfaces.toArray(String[]::new));
        if (type.outerClass != null) {
            out.visitOuterClass(type.outerClass, type.outerMethod, type.outerMethodDesc);
        }
        type.innerClasses.stream().filter(inner -> inner.name.equals(type.name)).forEach(inner -> inner.accept(out));
        if (type.recordComponents != null) {
            type.recordComponents.forEach(component -> component.accept(out));
        }
        type.fields.stream().filter(matters).forEach(field -> field.accept(out));
        if (listsMethods) {
            type.methods.forEach(method -> out.visitMethod(method.access, method.name, method.desc, null, null));
        }
        return hashing.add(out.toByteArray())
                .add(Boolean.toString(isInitializedWithImplementors(type)))
                .finish();
    }

    /** The JVM initializes an interface before a class that implements it only if it has an instance method with a body (JVMS 5.5). */
    private static boolean isInitializedWithImplementors(ClassNode type) {
        return (type.access & Opcodes.ACC_INTERFACE) != 0
                && type.methods.stream().anyMatch(method -> method.name.equals(INITIALIZER))
                && type.methods.stream()
                        .anyMatch(method -> (method.access & (Opcodes.ACC_ABSTRACT | Opcodes.ACC_STATIC)) == 0);
    }

    private void addAncestry(String internalName, Set<ClassNode> ancestry) {
        ClassNode type = byName.get(internalName);
        if (type != null && ancestry.add(type)) {
            parentsOf(type).forEach(parent -> addAncestry(parent, ancestry));
        }
    }
}
