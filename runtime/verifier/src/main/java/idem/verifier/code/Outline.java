package idem.verifier.code;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.MethodRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InnerClassNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The classes that must be loadable: those of the reachable methods, and those that these mention. Only reachable
 * methods keep their code, so nothing that was not checked can run.
 */
final class Outline extends Remapper {
    private static final int SHAPE_MATTERS = Opcodes.ACC_INTERFACE | Opcodes.ACC_ENUM | Opcodes.ACC_RECORD;

    private final Hierarchy hierarchy;
    private final Reachability reachability;
    private final SortedMap<String, ClassNode> classes = new TreeMap<>();
    private final Deque<ClassNode> pending = new ArrayDeque<>();
    private final Set<ClassNode> inherited = new HashSet<>();
    private final Set<Object> described = new HashSet<>();

    /** Finds the classes. An enum that is only mentioned adds its initializer to what is reachable. */
    Outline(Hierarchy hierarchy, Reachability reachability) {
        super(Opcodes.ASM9);
        this.hierarchy = hierarchy;
        this.reachability = reachability;
        int known;
        do {
            known = reachability.methods().size();
            reachability.instantiated().keySet().forEach(type -> inherited.addAll(hierarchy.supertypes(type.name)));
            List.copyOf(reachability.methods()).forEach(this::mentionCode);
            pending.addAll(classes.values());
            while (!pending.isEmpty()) {
                mentionShape(pending.remove());
            }
        } while (known < reachability.methods().size());
    }

    Collection<ClassNode> classes() {
        return classes.values();
    }

    @Override
    public String map(String name) {
        ClassNode type = Hierarchy.isPlatform(name) ? null : hierarchy.find(name);
        if (type != null && classes.putIfAbsent(name, type) == null) {
            pending.add(type);
        }
        return name;
    }

    /** Deletes all that is not needed from the classes, and the code of the {@code refused} methods. */
    void prune(Set<Method> refused) {
        for (ClassNode type : classes.values()) {
            type.fields.removeIf(field -> !described.contains(field));
            type.methods.removeIf(method -> !described.contains(method));
            type.innerClasses.removeIf(inner -> !classes.containsKey(inner.name));
            if (genericMethodAround(type) == null) {
                type.outerMethod = null;
                type.outerMethodDesc = null;
            }
            if (type.nestMembers != null) {
                type.nestMembers.removeIf(member -> !classes.containsKey(member));
            }
            for (MethodNode method : type.methods) {
                Method declared = new Method(type, method);
                if (refused.contains(declared)
                        || declared.is(Opcodes.ACC_NATIVE)
                        || !(declared.is(Opcodes.ACC_ABSTRACT)
                                || reachability.methods().contains(declared))) {
                    replaceCode(method);
                }
            }
        }
    }

    private void mentionCode(Method method) {
        map(method.owner().name);
        if (described.add(method)) {
            // The table of variables is kept for debuggers, but the JVM never loads the types that only it names.
            List<LocalVariableNode> variables = method.node().localVariables;
            method.node().localVariables = null;
            MethodNode discarded = new MethodNode(0, method.node().name, method.node().desc, null, null);
            method.node().accept(new MethodRemapper(discarded, this));
            method.node().localVariables = variables;
        }
    }

    private void mentionShape(ClassNode type) {
        List<String> related = new ArrayList<>(type.interfaces);
        related.add(type.superName);
        related.add(type.nestHostClass);
        related.add(type.outerClass);
        if (type.permittedSubclasses != null) {
            related.addAll(type.permittedSubclasses);
        }
        for (InnerClassNode inner : type.innerClasses) {
            if (inner.name.equals(type.name)) {
                related.add(inner.outerName);
            }
        }
        related.forEach(this::mapType);
        mapSignature(type.signature, false);
        boolean whole = inherited.contains(type) || (type.access & SHAPE_MATTERS) != 0;
        for (FieldNode field : type.fields) {
            boolean isState = whole && (field.access & (Opcodes.ACC_STATIC | Opcodes.ACC_ENUM)) != Opcodes.ACC_STATIC;
            if ((isState || reachability.isLinked(field)) && described.add(field)) {
                mapDesc(field.desc);
                mapSignature(field.signature, true);
            }
        }
        for (MethodNode node : type.methods) {
            if (isNeeded(new Method(type, node))) {
                mentionDeclaration(node);
            }
        }
        Method around = genericMethodAround(type);
        if (around != null) {
            mentionDeclaration(around.node());
        }
        if (type.superName.equals("java/lang/Enum")) {
            reachability.enumerate(type);
        }
    }

    private void mentionDeclaration(MethodNode node) {
        if (described.add(node)) {
            mapMethodDesc(node.desc);
            mapSignature(node.signature, false);
            node.exceptions.forEach(this::map);
        }
    }

    /** {@return the method that a local class is in, if it declares type variables, which the class's signatures may use} */
    private @Nullable Method genericMethodAround(ClassNode type) {
        Method around = type.outerMethod == null
                ? null
                : hierarchy.resolve(type.outerClass, type.outerMethod, type.outerMethodDesc);
        return around != null
                        && around.node().signature != null
                        && around.node().signature.startsWith("<")
                ? around
                : null;
    }

    /** Executors reflect on an interface's requests, on what implements them, and on a record's accessors. */
    private boolean isNeeded(Method method) {
        ClassNode owner = method.owner();
        boolean isReflected = (owner.access & (Opcodes.ACC_INTERFACE | Opcodes.ACC_RECORD)) != 0
                ? !method.is(Opcodes.ACC_STATIC)
                : inherited.contains(owner) && method.isVirtual() && isDeclaredAbove(method);
        return isReflected
                || reachability.isLinked(method.node())
                || reachability.methods().contains(method);
    }

    private boolean isDeclaredAbove(Method method) {
        for (String implemented : method.owner().interfaces) {
            if (hierarchy.resolve(implemented, method.node().name, method.node().desc) != null) {
                return true;
            }
        }
        return false;
    }

    private static void replaceCode(MethodNode method) {
        method.access &= ~Opcodes.ACC_NATIVE;
        method.instructions.clear();
        method.tryCatchBlocks.clear();
        method.localVariables = null;
        method.visibleLocalVariableAnnotations = null;
        method.invisibleLocalVariableAnnotations = null;
        method.visitTypeInsn(Opcodes.NEW, "java/lang/InternalError");
        method.visitInsn(Opcodes.DUP);
        method.visitLdcInsn(method.name + " was left out, as refused or unreachable");
        method.visitMethodInsn(
                Opcodes.INVOKESPECIAL, "java/lang/InternalError", "<init>", "(Ljava/lang/String;)V", false);
        method.visitInsn(Opcodes.ATHROW);
        method.visitMaxs(3, Type.getArgumentsAndReturnSizes(method.desc) >> 2);
    }
}
