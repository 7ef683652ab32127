package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Adds the calls of {@link idem.verifier.runtime.Waiting}. It knows nothing of what the JDK does, and relies on two rules
 * of the JVM alone: a call enters a method of the same name and descriptor, and code that was compiled without the
 * program can call it only through a method that one of the receiver's supertypes declares.
 */
public final class WaitGuards {
    /** The {@link #key} of each method that a library can call. A class may inherit one from a class that is no callback. */
    private final Set<String> callbacks = new HashSet<>();

    private final Map<String, Set<Method>> callers = new HashMap<>();
    private final Map<Method, List<MethodInsnNode>> waits = new HashMap<>();

    private WaitGuards() {}

    /** Guards the waits in {@code classes}, which are all of the program's. */
    public static void addTo(Collection<ClassNode> classes, Hierarchy hierarchy) {
        var guards = new WaitGuards();
        classes.forEach(type -> guards.analyze(type, hierarchy));
        Set<Method> doubtful = new HashSet<>();
        guards.waits.forEach((method, calls) -> {
            List<Method> entrances = guards.entrancesTo(method);
            if (!entrances.isEmpty()) {
                doubtful.addAll(entrances);
                calls.forEach(call -> method.node().instructions.insertBefore(call, guard(call)));
            }
        });
        doubtful.forEach(method -> Entrances.bracket(method.node(), () -> tell("doubt"), () -> tell("endDoubt")));
    }

    private void analyze(ClassNode type, Hierarchy hierarchy) {
        List<ClassNode> heritage = hierarchy.supertypes(type.name).stream()
                .filter(ancestor -> !Hierarchy.isPlatform(ancestor.name))
                .toList();
        for (Method inherited : hierarchy.platformMethods(type)) {
            // Only the check calls the wiring, and it refuses any wait there.
            if (!inherited.owner().name.equals("idem/api/Program")) {
                heritage.forEach(owner -> callbacks.add(key(owner, inherited.node())));
            }
        }
        for (MethodNode node : type.methods) {
            var method = new Method(type, node);
            for (AbstractInsnNode instruction : node.instructions) {
                if (instruction instanceof MethodInsnNode call && isWait(call)) {
                    waits.computeIfAbsent(method, _ -> new ArrayList<>()).add(call);
                } else if (instruction instanceof MethodInsnNode call) {
                    callers.computeIfAbsent(call.name + call.desc, _ -> new HashSet<>())
                            .add(method);
                }
            }
        }
    }

    /** {@return the nearest initializers and callbacks that may lead to a method, which may be that method itself} */
    private List<Method> entrancesTo(Method waiting) {
        List<Method> entrances = new ArrayList<>();
        Set<Method> seen = new HashSet<>(Set.of(waiting));
        Deque<Method> pending = new ArrayDeque<>(seen);
        while (!pending.isEmpty()) {
            Method method = pending.remove();
            if (method.node().name.startsWith("<") || callbacks.contains(key(method.owner(), method.node()))) {
                entrances.add(method);
            } else {
                callers.getOrDefault(signature(method.node()), Set.of()).stream()
                        .filter(seen::add)
                        .forEach(pending::add);
            }
        }
        return entrances;
    }

    private static boolean isWait(MethodInsnNode call) {
        return (call.owner.equals("idem/api/Future") && call.name.equals("get"))
                || (call.owner.equals("idem/api/Idem") && call.name.equals("serve"));
    }

    private static InsnList guard(MethodInsnNode wait) {
        if (wait.getOpcode() == Opcodes.INVOKESTATIC) {
            return tell("beforeWait");
        }
        var code = new InsnList();
        code.add(new InsnNode(Opcodes.DUP));
        code.add(Substitutes.runtime("Waiting", "beforeGet", "(Ljava/lang/Object;)V"));
        return code;
    }

    private static InsnList tell(String method) {
        var code = new InsnList();
        code.add(Substitutes.runtime("Waiting", method, "()V"));
        return code;
    }

    private static String key(ClassNode owner, MethodNode method) {
        return owner.name + '.' + signature(method);
    }

    private static String signature(MethodNode method) {
        return method.name + method.desc;
    }
}
