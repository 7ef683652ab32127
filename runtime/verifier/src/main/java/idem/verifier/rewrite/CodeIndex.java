package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Where a program calls each method and uses each field, and where a value can go from there. */
final class CodeIndex {
    private final Collection<ClassNode> classes;
    private final Hierarchy hierarchy;

    /** Both are by name and descriptor, since resolving each would parse classes that nobody asks about. */
    private final Map<String, List<Site>> calls = new HashMap<>();

    private final Map<String, List<Site>> accesses = new HashMap<>();
    private final Map<Method, Uses> uses = new HashMap<>();
    private final Map<MethodInsnNode, Set<Method>> targets = new HashMap<>();

    CodeIndex(Collection<ClassNode> classes, Hierarchy hierarchy) {
        this.classes = classes;
        this.hierarchy = hierarchy;
        for (ClassNode type : classes) {
            for (MethodNode node : type.methods) {
                index(new Method(type, node));
            }
        }
    }

    static boolean isRecord(ClassNode type) {
        return "java/lang/Record".equals(type.superName);
    }

    List<Site> callsOf(String name, String descriptor) {
        return calls.getOrDefault(name + descriptor, List.of());
    }

    List<Site> readsOf(Hierarchy.Field field) {
        return accessesOf(field, Opcodes.GETFIELD);
    }

    Set<Uses.Use> usesOf(Site origin) {
        return usesIn(origin.method()).of(origin.instruction());
    }

    List<Site> originsOf(Site use, int operand) {
        return usesIn(use.method()).originsOf(new Uses.Use(use.instruction(), operand)).stream()
                .map(origin -> new Site(use.method(), origin))
                .toList();
    }

    Site parameterOf(Method method, int index) {
        return new Site(method, usesIn(method).parameter(index));
    }

    /** {@return the methods that a call may enter, unless its receiver is of a class of the JDK's} */
    Set<Method> targetsOf(MethodInsnNode call) {
        return targets.computeIfAbsent(call, _ -> {
            Method named = hierarchy.resolve(call);
            Stream<Method> found = named == null || call.getOpcode() == Opcodes.INVOKESPECIAL || !named.isVirtual()
                    ? Stream.ofNullable(named)
                    : subtypesOf(call.owner).map(type -> hierarchy.select(type.name, named));
            // An interface that inherits an abstract method from the JDK's is implemented by other classes.
            return found.filter(Objects::nonNull)
                    .filter(target -> !target.is(Opcodes.ACC_ABSTRACT))
                    .collect(Collectors.toSet());
        });
    }

    /** {@return whether the JDK or Idem may call a method, and so get its result} */
    boolean isCallback(Method method) {
        return method.isVirtual()
                && subtypesOf(method.owner().name)
                        .flatMap(type -> hierarchy.platformMethods(type).stream())
                        .anyMatch(inherited -> inherited.node().name.equals(method.node().name)
                                && inherited.node().desc.equals(method.node().desc));
    }

    /** {@return whether one of the program's records is of that type} */
    boolean mayBeRecord(String type) {
        return !type.startsWith("[") && subtypesOf(type).anyMatch(CodeIndex::isRecord);
    }

    /** {@return where an instruction's first operand was made, or null unless it is surely a new array or list} */
    @Nullable
    List<Site> allocationsOf(Site use) {
        List<Site> made = new ArrayList<>();
        Set<Site> seen = new HashSet<>();
        for (Deque<Site> pending = new ArrayDeque<>(originsOf(use, 0)); !pending.isEmpty(); ) {
            Site origin = pending.remove();
            AbstractInsnNode instruction = origin.instruction();
            int opcode = instruction.getOpcode();
            if (opcode == Opcodes.ACONST_NULL || !seen.add(origin)) {
                continue;
            }
            Hierarchy.Field field = opcode == Opcodes.GETFIELD ? hierarchy.resolve((FieldInsnNode) instruction) : null;
            if (opcode == Opcodes.ANEWARRAY
                    || (opcode == Opcodes.NEW && ((TypeInsnNode) instruction).desc.equals("java/util/ArrayList"))) {
                made.add(origin);
            } else if (field != null && !Hierarchy.isPlatform(field.owner().name) && !isRecord(field.owner())) {
                accessesOf(field, Opcodes.PUTFIELD).forEach(store -> pending.addAll(originsOf(store, 1)));
            } else {
                return null;
            }
        }
        return made;
    }

    private void index(Method method) {
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof MethodInsnNode call) {
                calls.computeIfAbsent(call.name + call.desc, _ -> new ArrayList<>())
                        .add(new Site(method, call));
            } else if (instruction instanceof FieldInsnNode access) {
                accesses.computeIfAbsent(access.name + access.desc, _ -> new ArrayList<>())
                        .add(new Site(method, access));
            }
        }
    }

    private List<Site> accessesOf(Hierarchy.Field field, int opcode) {
        return accesses.getOrDefault(field.node().name + field.node().desc, List.of()).stream()
                .filter(site -> site.instruction().getOpcode() == opcode
                        && field.equals(hierarchy.resolve((FieldInsnNode) site.instruction())))
                .toList();
    }

    private Stream<ClassNode> subtypesOf(String ancestor) {
        return classes.stream().filter(type -> hierarchy.isSubtype(type.name, ancestor));
    }

    private Uses usesIn(Method method) {
        return uses.computeIfAbsent(method, Uses::new);
    }
}
