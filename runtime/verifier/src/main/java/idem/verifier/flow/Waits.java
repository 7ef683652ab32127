package idem.verifier.flow;

import idem.verifier.classes.ApiLibrary;
import idem.verifier.classes.Findings;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Refuses a {@code get()} or {@code serve} beneath a frame that the engine can't turn into data. This is only an early
 * warning: {@link idem.verifier.runtime.Waiting} enforces the rule. So a call that may be a request is taken for one.
 */
final class Waits {
    private static final Set<String> WAITS = Set.of("Future.get", "Idem.serve");

    /** Why a method's callers can't be suspended, and what to write instead. */
    private record Barrier(@Nullable Site cause, String where, String advice) {}

    private record Path(Site top, @Nullable Path rest) {
        /** Returns the wait itself, or the call of the API's method that has it. */
        Site innermostOwn() {
            Site own = top;
            for (Path at = rest; at != null; at = at.rest) {
                own = ApiLibrary.contains(at.top.method().owner().name) ? own : at.top;
            }
            return own;
        }
    }

    private final CallGraph graph;
    private final Findings findings;
    private final Map<Method, Barrier> barriers = new HashMap<>();
    private final Map<Method, List<Site>> callers = new HashMap<>();

    Waits(CallGraph graph, Findings findings) {
        this.graph = graph;
        this.findings = findings;
    }

    void check() {
        Set<Method> served = new HashSet<>();
        graph.activeClasses.forEach(active -> served.addAll(graph.methodsOf(active)));
        // A default method runs in the caller, even through a reference.
        served.removeIf(method -> (method.owner().access & Opcodes.ACC_INTERFACE) != 0);
        graph.callees.forEach((site, callees) -> {
            for (Method callee : callees) {
                if (!(graph.requests.contains(site) && served.contains(callee))) {
                    callers.computeIfAbsent(callee, _ -> new ArrayList<>()).add(site);
                }
            }
        });
        graph.childConstructors.forEach(constructor ->
                barriers.put(constructor.method(), constructing(constructor.handedAt(), "a child's constructor")));
        graph.tasks.forEach(task -> barriers.put(
                task.method(),
                new Barrier(task.handedAt(), "a task", "wait first, and put the value in the task's argument.")));
        graph.callbacks.forEach(callback -> barriers.putIfAbsent(callback.method(), calledBack(callback)));
        graph.platformCallees.forEach((site, callees) -> {
            for (Method callee : callees) {
                if (callee.owner().name.startsWith("idem/api/") && WAITS.contains(callee.toString())) {
                    climb(site, callee);
                }
            }
        });
    }

    /** Searches the callers of a wait, nearest first, and stops at each barrier. */
    private void climb(Site wait, Method called) {
        Set<Method> seen = new HashSet<>(Set.of(wait.method()));
        Deque<Path> pending = new ArrayDeque<>(List.of(new Path(wait, null)));
        while (!pending.isEmpty()) {
            Path path = pending.remove();
            Method method = path.top.method();
            Barrier barrier =
                    method.node().name.startsWith("<") ? constructing(null, method.toString()) : barriers.get(method);
            if (barrier != null) {
                List<String> chain = new ArrayList<>();
                for (Path at = barrier.cause == null ? path : new Path(barrier.cause, path); at != null; at = at.rest) {
                    chain.add(at.top.toString());
                }
                String problem = called + " waits inside " + barrier.where + ", where it can't be suspended";
                findings.add(new Refusal(
                        RefusalCode.CANNOT_WAIT, path.innermostOwn().location(), problem, chain, barrier.advice));
                continue;
            }
            for (Site caller : callers.getOrDefault(method, List.of())) {
                if (seen.add(caller.method())) {
                    pending.add(new Path(caller, path));
                }
            }
        }
    }

    private static Barrier constructing(@Nullable Site cause, String where) {
        return new Barrier(
                cause, where, "wait first and pass the value in, or store the future and call get() in a request.");
    }

    private static Barrier calledBack(CallGraph.Callback callback) {
        Site site = callback.handedAt();
        if (site != null && site.instruction() instanceof MethodInsnNode call) {
            return new Barrier(
                    site,
                    "a callback of " + Method.shortName(call.owner) + "." + call.name,
                    "use a for loop, as in: for (var future : futures) { values.add(future.get()); }");
        }
        return new Barrier(
                null,
                callback.method() + ", a method that the JDK or Idem may call",
                "wait in a request beforehand, and keep the value in a field for this method to read.");
    }
}
