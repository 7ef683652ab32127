package idem.verifier.resources;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.runtime.ResourceCalls;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Redirects the calls of {@code getResourceAsStream} to a {@link ResourceClass}. One that is left as it was is refused. */
public final class ResourceReads {
    private static final String CLASS = "java/lang/Class";
    private static final String LOADER = "java/lang/ClassLoader";

    /** The path is part of a class's name. */
    private static final int LONGEST_PATH = 1000;

    private ResourceReads() {}

    /** A loader must have been got for that call alone, since the program may not see one. */
    public static void redirectIn(Method method, Hierarchy hierarchy) {
        InsnList code = method.node().instructions;
        List<MethodInsnNode> calls = new ArrayList<>();
        for (AbstractInsnNode instruction : code) {
            if (isCall(instruction, CLASS, "getResourceAsStream")
                    || isCall(instruction, LOADER, "getResourceAsStream")) {
                calls.add((MethodInsnNode) instruction);
            }
        }
        if (calls.isEmpty()) {
            return;
        }
        Frame<SourceValue>[] frames = method.analyze(new SourceInterpreter());
        List<@Nullable Frame<SourceValue>> before = new ArrayList<>();
        calls.forEach(call -> before.add(frames[code.indexOf(call)]));
        for (int i = 0; i < calls.size(); i++) {
            Frame<SourceValue> frame = before.get(i);
            if (frame != null) {
                redirect(calls.get(i), originOf(frame, 2), originOf(frame, 1), code, hierarchy);
            }
        }
    }

    private static void redirect(
            MethodInsnNode call,
            @Nullable AbstractInsnNode receiver,
            @Nullable AbstractInsnNode name,
            InsnList code,
            Hierarchy hierarchy) {
        boolean onLoader = call.owner.equals(LOADER);
        String path = name instanceof LdcInsnNode load && load.cst instanceof String constant
                ? onLoader ? constant : pathOf(receiver, constant)
                : null;
        String holder = path == null || path.length() > LONGEST_PATH || path.contains("./")
                ? ResourceClass.OF_ALL
                : ResourceClass.of(path);
        if (hierarchy.find(holder) == null || (onLoader && (receiver == null || !replaceLoader(receiver, code)))) {
            return;
        }
        var substitute = onLoader ? ResourceClass.FOR_LOADER : ResourceClass.FOR_CLASS;
        call.setOpcode(Opcodes.INVOKESTATIC);
        call.owner = holder;
        call.name = substitute.getName();
        call.desc = substitute.getDescriptor();
    }

    /** Returns null if that depends on a class that is not known here. */
    private static @Nullable String pathOf(@Nullable AbstractInsnNode asker, String name) {
        if (asker instanceof LdcInsnNode load && load.cst instanceof Type type && type.getSort() == Type.OBJECT) {
            String className = type.getClassName();
            return ResourceCalls.pathOf(className.substring(0, Math.max(0, className.lastIndexOf('.'))), name);
        }
        return name.startsWith("/") ? ResourceCalls.pathOf("", name) : null;
    }

    /** Puts null in its place, and says whether it could. */
    private static boolean replaceLoader(AbstractInsnNode origin, InsnList code) {
        if (origin.getNext().getOpcode() == Opcodes.DUP) {
            return false;
        } else if (isCall(origin, CLASS, "getClassLoader")) {
            code.insertBefore(origin, new InsnNode(Opcodes.POP));
        } else if (isCall(origin, "java/lang/Thread", "getContextClassLoader")
                && isCall(origin.getPrevious(), "java/lang/Thread", "currentThread")) {
            code.remove(origin.getPrevious());
        } else {
            return false;
        }
        code.set(origin, new InsnNode(Opcodes.ACONST_NULL));
        return true;
    }

    /** Returns the one instruction that pushed the value at a depth of the stack, from 1, or null if there are several. */
    private static @Nullable AbstractInsnNode originOf(Frame<SourceValue> frame, int depth) {
        var origins = frame.getStack(frame.getStackSize() - depth).insns;
        return origins.size() == 1 ? origins.iterator().next() : null;
    }

    private static boolean isCall(@Nullable AbstractInsnNode instruction, String owner, String name) {
        return instruction instanceof MethodInsnNode call && call.owner.equals(owner) && call.name.equals(name);
    }
}
