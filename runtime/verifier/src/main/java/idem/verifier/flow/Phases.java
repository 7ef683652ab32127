package idem.verifier.flow;

import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Which methods can run while classes are initialized, and which can run afterwards. A helper may be in both. */
final class Phases {
    final Set<Method> initializing;
    final Set<Method> running;

    private final Map<Method, List<Method>> successors = new HashMap<>();

    Phases(CallGraph graph, Method entry) {
        List<Method> anyTime = new ArrayList<>();
        graph.callees.forEach((site, callees) -> successorsOf(site.method()).addAll(callees));
        for (CallGraph.Callback callback : graph.callbacks) {
            Site site = callback.handedAt();
            if (site == null || mayKeepCallback(site)) {
                anyTime.add(callback.method());
            }
            if (site != null) {
                successorsOf(site.method()).add(callback.method());
            }
        }
        for (CallGraph.Callback construction : graph.constructions) {
            successorsOf(Objects.requireNonNull(construction.handedAt()).method())
                    .add(construction.method());
        }
        List<Method> roots = new ArrayList<>(anyTime);
        roots.add(entry);
        roots.addAll(graph.methodsOf(entry.owner().name));
        graph.activeClasses.forEach(active -> roots.addAll(graph.methodsOf(active)));
        graph.childConstructors.forEach(constructor -> roots.add(constructor.method()));
        graph.tasks.forEach(task -> roots.add(task.method()));
        running = closure(roots);

        // The JDK may call a comparator or an iterator for an initializer too, without any call that shows it.
        List<Method> initializers = new ArrayList<>();
        for (Method method : graph.bodies.keySet()) {
            if (method.node().name.equals("<clinit>")) {
                initializers.add(method);
            }
        }
        int known = -1;
        Set<Method> reached = closure(initializers);
        while (known < reached.size()) {
            known = reached.size();
            for (Method method : reached) {
                if (method.node().name.equals("<init>")) {
                    Set<Method> own = graph.methodsOf(method.owner().name);
                    anyTime.stream().filter(own::contains).forEach(initializers::add);
                }
            }
            reached = closure(initializers);
        }
        initializing = reached;
    }

    /** A comparator or a collector outlives the call that is given its lambda; {@code forEach} keeps nothing. */
    private static boolean mayKeepCallback(Site site) {
        MethodInsnNode call = (MethodInsnNode) site.instruction();
        String result = Type.getReturnType(call.desc).getInternalName();
        return call.name.equals("<init>") || JdkEffects.is("function", result);
    }

    private List<Method> successorsOf(Method method) {
        return successors.computeIfAbsent(method, _ -> new ArrayList<>());
    }

    private Set<Method> closure(List<Method> roots) {
        Set<Method> reached = new LinkedHashSet<>(roots);
        Deque<Method> pending = new ArrayDeque<>(reached);
        while (!pending.isEmpty()) {
            for (Method next : successorsOf(pending.remove())) {
                if (reached.add(next)) {
                    pending.add(next);
                }
            }
        }
        return reached;
    }
}
