package idem.verifier.jdk;

import idem.verifier.classes.Method;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds where the JDK writes to an object that it has put into a cache, or taken from one. A cache is a concurrent or
 * static map, or a soft or weak reference. An entry is followed through results, arguments, fields and elements.
 */
final class CachedEntries {
    private static final Pattern READS = Pattern.compile("get|getOrDefault|putIfAbsent|computeIfAbsent");
    private static final Pattern CHANGES = Pattern.compile("(put|add|remove|set|replace|compute|merge|clear|sort).*");
    /** Following an entry into these would make one of all that they are ever given. */
    private static final Pattern GENERAL = Pattern.compile(
            "java/lang/\\w+|java/util/((function|stream)/.*|Objects|Optional|Arrays|\\w*(Map|Set|List|Collection|Iterator|Hashtable).*)");

    private final Jdk jdk;
    private final List<Method> methods;
    private final Map<String, List<Method>> bySignature;
    private final Map<String, List<Method>> targets = new HashMap<>();
    private final Set<Method> givers = new HashSet<>();
    private final Map<Method, Set<AbstractInsnNode>> entries = new HashMap<>();
    private final Set<Method> writers = new HashSet<>();
    private boolean hasGrown = true;

    private CachedEntries(Jdk jdk, List<Method> methods) {
        this.jdk = jdk;
        this.methods = methods;
        bySignature =
                methods.stream().collect(Collectors.groupingBy(method -> method.node().name + method.node().desc));
    }

    /** {@return those of the methods that write to an entry} */
    static Set<Method> writersAmong(List<Method> methods, Jdk jdk) {
        CachedEntries search = new CachedEntries(jdk, methods);
        while (search.hasGrown) {
            search.hasGrown = false;
            search.methods.forEach(search::visit);
        }
        return search.writers;
    }

    private void visit(Method method) {
        for (AbstractInsnNode instruction : jdk.codeOf(method).instructions) {
            int opcode = instruction.getOpcode();
            if (instruction instanceof MethodInsnNode call) {
                visitCall(method, call);
            } else if (opcode == Opcodes.ARETURN && isEntry(method, instruction, 0)) {
                hasGrown |= givers.add(method);
            } else if ((opcode == Opcodes.AALOAD && isEntry(method, instruction, 1))
                    || (opcode == Opcodes.GETFIELD && isEntry(method, instruction, 0))) {
                add(method, instruction);
            } else if (depthOfTarget(instruction) > 0 && isEntry(method, instruction, depthOfTarget(instruction))) {
                writers.add(method);
            }
        }
    }

    private void visitCall(Method caller, MethodInsnNode call) {
        int arguments = Type.getArgumentCount(call.desc);
        boolean hasReceiver = call.getOpcode() != Opcodes.INVOKESTATIC;
        if (hasReceiver && isCache(caller, call)) {
            if (READS.matcher(call.name).matches()) {
                add(caller, call);
            }
            if (call.name.startsWith("put") && arguments == 2) {
                noteLaterWrites(caller, call);
            }
        } else if (hasReceiver
                && isEntry(caller, call, arguments)
                && GENERAL.matcher(call.owner).matches()) {
            if (READS.matcher(call.name).matches()) {
                add(caller, call);
            }
            if (CHANGES.matcher(call.name).matches()) {
                writers.add(caller);
            }
        }
        int operands = arguments + (hasReceiver ? 1 : 0);
        List<Method> entered = targetsOf(call);
        if (!Collections.disjoint(givers, entered)) {
            add(caller, call);
        }
        for (int i = 0; i < operands; i++) {
            for (Method target : isEntry(caller, call, operands - 1 - i) ? entered : List.<Method>of()) {
                if (!target.is(Opcodes.ACC_NATIVE)) {
                    add(target, jdk.operandsOf(target).parameter(i));
                }
            }
        }
    }

    private boolean isCache(Method caller, MethodInsnNode call) {
        return jdk.hierarchy().isSubtype(call.owner, "java/util/concurrent/ConcurrentMap")
                || jdk.hierarchy().isSubtype(call.owner, "java/lang/ref/Reference")
                || (call.owner.equals("java/util/Map")
                        && jdk.operandsOf(caller).origins(call, Type.getArgumentCount(call.desc)).stream()
                                .anyMatch(map -> map.getOpcode() == Opcodes.GETSTATIC));
    }

    /** Looks at the stores that follow a {@code put} in its method. */
    private void noteLaterWrites(Method method, MethodInsnNode put) {
        Operands operands = jdk.operandsOf(method);
        List<AbstractInsnNode> entry = operands.origins(put, 0);
        for (AbstractInsnNode later = put; later != null; later = later.getNext()) {
            int depth = depthOfTarget(later);
            if (depth > 0 && !Collections.disjoint(entry, operands.origins(later, depth))) {
                writers.add(method);
            }
        }
    }

    /** {@return how far down the stack the object is that an instruction writes to, or 0 if it is no store} */
    private static int depthOfTarget(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        return opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE ? 2 : opcode == Opcodes.PUTFIELD ? 1 : 0;
    }

    private List<Method> targetsOf(MethodInsnNode call) {
        return targets.computeIfAbsent(call.getOpcode() + call.owner + "." + call.name + call.desc, _ -> {
            Method called = jdk.hierarchy().resolve(call);
            if (called == null || GENERAL.matcher(called.owner().name).matches()) {
                return List.of();
            }
            boolean dispatches = called.isVirtual() && call.getOpcode() != Opcodes.INVOKESPECIAL;
            return bySignature.getOrDefault(call.name + call.desc, List.of()).stream()
                    .filter(target -> target.equals(called)
                            || (dispatches && jdk.hierarchy().isSubtype(target.owner().name, call.owner)))
                    .toList();
        });
    }

    private void add(Method method, AbstractInsnNode origin) {
        hasGrown |= entries.computeIfAbsent(method, _ -> new HashSet<>()).add(origin);
    }

    private boolean isEntry(Method method, AbstractInsnNode user, int depth) {
        Set<AbstractInsnNode> known = entries.get(method);
        return known != null
                && jdk.operandsOf(method).origins(user, depth).stream().anyMatch(known::contains);
    }
}
