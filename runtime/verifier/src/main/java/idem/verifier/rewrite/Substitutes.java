package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Redirects calls of the JDK to static methods that do the same job deterministically. */
public final class Substitutes {
    static final String RUNTIME = "idem/verifier/runtime/";

    private static final String INHERITED = "inherited";

    private record Target(String owner, String name) {}

    private static final Map<String, List<Target>> TARGETS = read();

    private Substitutes() {}

    /** {@return whether calls of some overload of the method are redirected} */
    public static boolean covers(Method method) {
        return TARGETS.containsKey(method.owner().name + "." + method.node().name);
    }

    /** {@return the class that takes the place of one of the JDK's, if any does} */
    public static Optional<String> replacementOf(String name) {
        return Optional.ofNullable(Calls.REPLACED_CLASSES.get(name));
    }

    /** Redirects the call if the table says so. */
    static void apply(Hierarchy hierarchy, Method called, MethodInsnNode call) {
        Method substitute = find(hierarchy, called, call.getOpcode() == Opcodes.INVOKESPECIAL);
        if (substitute != null) {
            redirect(call, substitute.owner().name, substitute.node().name, substitute.node().desc);
        }
    }

    /**
     * Overrides each redirected method that a class would inherit from the JDK. A substitute can then leave the choice
     * to any receiver of the program's, and so never skips the program's own override.
     */
    static void inherit(ClassNode root, Hierarchy hierarchy) {
        for (Method method : hierarchy.platformMethods(root)) {
            MethodNode node = method.node();
            Method substitute = find(hierarchy, method, true);
            if (substitute != null
                    && substitute.node().name.startsWith(INHERITED)
                    && method.equals(hierarchy.select(root.name, method))) {
                int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC;
                var code = new GeneratorAdapter(
                        root.visitMethod(access, node.name, node.desc, null, null), access, node.name, node.desc);
                code.loadThis();
                code.loadArgs();
                code.visitMethodInsn(
                        Opcodes.INVOKESTATIC,
                        substitute.owner().name,
                        substitute.node().name,
                        substitute.node().desc,
                        false);
                code.returnValue();
            }
        }
    }

    private static @Nullable Method find(Hierarchy hierarchy, Method called, boolean isInherited) {
        MethodNode node = called.node();
        String receiver = called.is(Opcodes.ACC_STATIC) ? "" : "L" + called.owner().name + ";";
        String parameters = "(" + receiver + node.desc.substring(1, node.desc.indexOf(')') + 1);
        Method found = null;
        for (Target target : TARGETS.getOrDefault(called.owner().name + "." + node.name, List.of())) {
            ClassNode owner = Objects.requireNonNull(hierarchy.find(target.owner));
            for (MethodNode candidate : owner.methods) {
                boolean fits = candidate.desc.startsWith(parameters);
                if (fits && isInherited && candidate.name.equalsIgnoreCase(INHERITED + target.name)) {
                    return new Method(owner, candidate);
                } else if (fits && candidate.name.equals(target.name)) {
                    found = new Method(owner, candidate);
                }
            }
        }
        return found;
    }

    static void redirect(MethodInsnNode call, String owner, String name, String descriptor) {
        call.setOpcode(Opcodes.INVOKESTATIC);
        call.owner = owner;
        call.name = name;
        call.desc = descriptor;
        call.itf = false;
    }

    /** {@return a call of a static method in the runtime package} */
    static MethodInsnNode runtime(String owner, String name, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, RUNTIME + owner, name, descriptor);
    }

    private static Map<String, List<Target>> read() {
        Map<String, List<Target>> targets = new HashMap<>();
        for (String row : Table.rows(Substitutes.class, "substitutes.txt")) {
            String[] words = row.split(" ", -1);
            String owner = words[1].contains("/") ? words[1] : RUNTIME + words[1];
            for (int i = 2; i < words.length; i++) {
                String[] names = words[i].split("=", -1);
                targets.computeIfAbsent(words[0] + "." + names[0], _ -> new ArrayList<>())
                        .add(new Target(owner, names[names.length - 1]));
            }
        }
        return targets;
    }
}
