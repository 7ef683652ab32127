package idem.verifier.suspension;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Which program methods each call may enter directly. It errs only by naming too many, which costs a needless check. */
final class CallGraph {
    private final Hierarchy hierarchy;
    private final Map<String, ProgramMethod> methods = new LinkedHashMap<>();
    private final Map<String, List<String>> subtypes = new HashMap<>();
    private final Map<String, Set<ProgramMethod>> virtualTargets = new HashMap<>();

    CallGraph(Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
        for (ClassNode type : hierarchy.classes()) {
            for (MethodNode code : type.methods) {
                var method = new ProgramMethod(type, code);
                methods.put(method.key(), method);
            }
            for (String ancestor : hierarchy.ancestors(type.name)) {
                subtypes.computeIfAbsent(ancestor, _ -> new ArrayList<>()).add(type.name);
            }
        }
        for (ProgramMethod caller : methods.values()) {
            caller.calls.forEach(call -> caller.callees.addAll(targets(call)));
            caller.callees.forEach(callee -> callee.callers.add(caller));
        }
    }

    Collection<ProgramMethod> methods() {
        return methods.values();
    }

    Set<ProgramMethod> targets(MethodInsnNode call) {
        if (call.getOpcode() == Opcodes.INVOKESTATIC || call.getOpcode() == Opcodes.INVOKESPECIAL) {
            return declarations(call.owner, call);
        }
        return virtualTargets.computeIfAbsent(ProgramMethod.key(call.owner, call.name, call.desc), _ -> {
            Set<ProgramMethod> found = new LinkedHashSet<>();
            for (String receiver : subtypes.getOrDefault(call.owner, List.of())) {
                found.addAll(declarations(receiver, call));
            }
            return found;
        });
    }

    /** {@return whether the call can only enter its {@link #targets}} One through an interface may be a send. */
    boolean staysInProgram(MethodInsnNode call) {
        if (call.getOpcode() == Opcodes.INVOKEINTERFACE) {
            return false;
        }
        for (String type = call.owner; type != null; type = hierarchy.superclass(type)) {
            if (methods.containsKey(ProgramMethod.key(type, call.name, call.desc))) {
                return true;
            }
        }
        return false;
    }

    /** {@return the methods that pass {@code start}, and all that {@code next} leads to from them} */
    Set<ProgramMethod> closure(
            Predicate<ProgramMethod> start, Function<ProgramMethod, Collection<ProgramMethod>> next) {
        Deque<ProgramMethod> pending = new ArrayDeque<>(methods.values());
        pending.removeIf(start.negate());
        Set<ProgramMethod> found = new HashSet<>(pending);
        while (!pending.isEmpty()) {
            for (ProgramMethod method : next.apply(pending.pop())) {
                if (found.add(method)) {
                    pending.push(method);
                }
            }
        }
        return found;
    }

    /** {@return methods such that every cycle of calls has one} They are where a depth-first search meets its path. */
    Set<ProgramMethod> recursionHeads() {
        record Visit(ProgramMethod method, Iterator<ProgramMethod> callees) {}
        Set<ProgramMethod> heads = new HashSet<>();
        Set<ProgramMethod> seen = new HashSet<>();
        Set<ProgramMethod> finished = new HashSet<>();
        Deque<Visit> path = new ArrayDeque<>();
        for (ProgramMethod root : methods.values()) {
            if (seen.add(root)) {
                path.push(new Visit(root, root.callees.iterator()));
            }
            while (!path.isEmpty()) {
                Iterator<ProgramMethod> callees = path.element().callees();
                if (!callees.hasNext()) {
                    finished.add(path.pop().method());
                    continue;
                }
                ProgramMethod callee = callees.next();
                if (seen.add(callee)) {
                    path.push(new Visit(callee, callee.callees.iterator()));
                } else if (!finished.contains(callee)) {
                    heads.add(callee);
                }
            }
        }
        return heads;
    }

    private Set<ProgramMethod> declarations(String type, MethodInsnNode call) {
        Set<ProgramMethod> found = new LinkedHashSet<>();
        for (String ancestor : call.name.equals("<init>") ? Set.of(type) : hierarchy.ancestors(type)) {
            ProgramMethod method = methods.get(ProgramMethod.key(ancestor, call.name, call.desc));
            if (method != null) {
                found.add(method);
            }
        }
        return found;
    }
}
