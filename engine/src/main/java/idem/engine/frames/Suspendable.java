package idem.engine.frames;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites a checked program so that its frames can be suspended by a {@link Strand}. Classes become public and gain
 * private static methods; their fields, supertypes and existing signatures stay as they were.
 *
 * <p>A method that would pass the JVM's limit of 64 KiB is left unable to suspend, unless it may have to wait.
 */
public final class Suspendable {
    private final Map<String, ClassNode> classes = new LinkedHashMap<>();
    private final Hierarchy hierarchy;
    private final Plan plan;
    private final Set<String> oversized;
    private final Set<String> changedClasses = new HashSet<>();

    /** For the key of each method that can save its frame, or is the resume copy of one, the original. */
    private final Map<String, ProgramMethod> origins = new HashMap<>();

    private Suspendable(SortedMap<String, byte[]> program, Set<String> oversized) {
        program.forEach((name, bytes) -> {
            var node = new ClassNode();
            new ClassReader(bytes).accept(node, ClassReader.EXPAND_FRAMES);
            classes.put(name, node);
        });
        this.hierarchy = new Hierarchy(classes.values());
        this.plan = new Plan(hierarchy, oversized);
        this.oversized = oversized;
    }

    /**
     * Returns the same classes, transformed. The same input always gives the same bytes.
     *
     * @param program class files by binary name: all the code that the program can reach
     * @throws IllegalArgumentException if a class or method cannot be transformed; the message says what to change
     */
    public static SortedMap<String, byte[]> transform(SortedMap<String, byte[]> program) {
        if (program.containsKey(Strand.class.getName())) {
            throw new IllegalArgumentException(Strand.class.getName() + " is Idem's own; rename the program's class");
        }
        Set<String> oversized = new HashSet<>();
        while (true) {
            var attempt = new Suspendable(program, oversized);
            try {
                return attempt.rewrite();
            } catch (MethodTooLargeException e) {
                oversized.add(attempt.giveUpOn(e).key());
            } catch (ClassTooLargeException e) {
                throw new IllegalArgumentException(
                        e.getClassName() + " is too large to be made suspendable; split it into smaller classes", e);
            }
        }
    }

    private SortedMap<String, byte[]> rewrite() {
        plan.methods().forEach(this::rewrite);
        SortedMap<String, byte[]> result = new TreeMap<>();
        classes.forEach((name, node) -> result.put(name, write(node)));
        return result;
    }

    private void rewrite(ProgramMethod method) {
        for (Loops.Exit exit : plan.watchedExits(method)) {
            change(method);
            exit.watchBound(method.code.instructions);
        }
        if (plan.isSuspendable(method)) {
            change(method);
            for (MethodNode copy : new SuspendableMethod(method, plan, hierarchy).rewrite()) {
                origins.put(ProgramMethod.key(method.owner.name, copy.name, copy.desc), method);
            }
            return;
        }
        if (FixedMethod.guard(method, plan.polls(method))) {
            change(method);
        }
        if (oversized.contains(method.key())) {
            change(method);
            FixedMethod.pin(method.code);
        }
    }

    private void change(ProgramMethod method) {
        if ((method.owner.version & 0xFFFF) < Opcodes.V1_8) {
            throw new IllegalArgumentException(method + " is in a class file older than Java 8; compile it again");
        }
        changedClasses.add(method.owner.name);
    }

    private byte[] write(ClassNode node) {
        node.access |= Opcodes.ACC_PUBLIC;
        var writer = new ClassWriter(changedClasses.contains(node.name) ? ClassWriter.COMPUTE_FRAMES : 0) {
            @Override
            protected String getCommonSuperClass(String first, String second) {
                return hierarchy.commonSuperclass(first, second);
            }
        };
        node.accept(writer);
        return writer.toByteArray();
    }

    private ProgramMethod giveUpOn(MethodTooLargeException e) {
        ProgramMethod method = origins.get(ProgramMethod.key(e.getClassName(), e.getMethodName(), e.getDescriptor()));
        if (method == null || plan.mayWait(method)) {
            Object culprit = method != null ? method : e.getClassName().replace('/', '.') + '.' + e.getMethodName();
            throw new IllegalArgumentException(
                    culprit + " would pass the JVM's limit of 64 KiB once it can be suspended; split it into smaller"
                            + " methods",
                    e);
        }
        return method;
    }
}
