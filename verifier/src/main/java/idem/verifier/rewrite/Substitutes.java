package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Redirects calls of the JDK to static methods that do the same job deterministically. */
public final class Substitutes {
    static final String RUNTIME = "idem/verifier/runtime/";

    private record Target(String owner, String name) {}

    private static final Map<String, List<Target>> TARGETS = read();

    private Substitutes() {}

    /** {@return whether calls of some overload of the method are redirected} */
    public static boolean covers(Method method) {
        return TARGETS.containsKey(method.owner().name + "." + method.node().name);
    }

    /** Redirects the call if the table says so. */
    static void apply(Hierarchy hierarchy, Method called, MethodInsnNode call) {
        String receiver = called.is(Opcodes.ACC_STATIC) ? "" : "L" + called.owner().name + ";";
        String parameters = "(" + receiver + call.desc.substring(1, call.desc.indexOf(')') + 1);
        for (Target target : TARGETS.getOrDefault(called.owner().name + "." + call.name, List.of())) {
            for (MethodNode candidate : Objects.requireNonNull(hierarchy.find(target.owner)).methods) {
                if (candidate.name.equals(target.name) && candidate.desc.startsWith(parameters)) {
                    redirect(call, target.owner, target.name, candidate.desc);
                }
            }
        }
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
