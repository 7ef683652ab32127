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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the calls of {@code forEach} whose lambdas may send requests. A sender is held back by suspending it, which can't be
 * done under a frame of the JDK's, so these become loops of the program's own.
 *
 * <p>A stream's iterator does the same things in the same order as its {@code forEach} only if each stage makes at most one
 * element at a time. So a stream must be built in the method that ends it, of such stages.
 */
public final class SendingLoops {
    private static final String BASE_STREAM = "java/util/stream/BaseStream";

    private static final Set<String> ONE_AT_A_TIME = Set.of(
            ("map mapToInt mapToLong mapToDouble mapToObj boxed asLongStream asDoubleStream filter distinct peek limit"
                            + " skip takeWhile dropWhile sequential parallel")
                    .split(" "));

    private static final Pattern PLAIN_SOURCES = Pattern.compile(
            "java/util/stream/(Int|Long|Double)?Stream\\.(range|rangeClosed|of|iterate|generate)|java/util/Arrays\\.stream");

    private final Hierarchy hierarchy;
    private final Map<String, List<MethodNode>> bySignature = new HashMap<>();

    private SendingLoops(Hierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /** {@return those in {@code classes}, which are all of the program's} */
    public static List<ForEachCall> in(Collection<ClassNode> classes, Hierarchy hierarchy) {
        var loops = new SendingLoops(hierarchy);
        for (ClassNode type : classes) {
            type.methods.forEach(method -> loops.bySignature
                    .computeIfAbsent(method.name + method.desc, _ -> new ArrayList<>())
                    .add(method));
        }
        List<ForEachCall> found = new ArrayList<>();
        classes.forEach(type -> type.methods.forEach(method -> loops.search(new Method(type, method), found)));
        return found;
    }

    private void search(Method method, List<ForEachCall> found) {
        Uses uses = null;
        int line = 0;
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof LineNumberNode number) {
                line = number.line;
            } else if (instruction instanceof MethodInsnNode call) {
                ForEachCall.Source source = sourceOf(call);
                if (source == null) {
                    continue;
                }
                uses = uses == null ? new Uses(method) : uses;
                MethodInsnNode lambda = makerOf(call, 1, uses);
                if (lambda != null
                        && Lambdas.isCreation(lambda)
                        && maySend(lambda.owner)
                        && (!source.isStream() || goesOneAtATime(call, uses))) {
                    found.add(new ForEachCall(method.owner(), call, source, line));
                }
            }
        }
    }

    private ForEachCall.@Nullable Source sourceOf(MethodInsnNode call) {
        boolean isVirtual = call.getOpcode() == Opcodes.INVOKEINTERFACE || call.getOpcode() == Opcodes.INVOKEVIRTUAL;
        if (!isVirtual || !Hierarchy.isPlatform(call.owner) || !call.name.matches("forEach(Ordered)?")) {
            return null;
        }
        for (ForEachCall.Source source : ForEachCall.Source.values()) {
            if (call.desc.equals("(L" + source.action + ";)V") && hierarchy.isSubtype(call.owner, source.type)) {
                return source;
            }
        }
        return null;
    }

    private boolean goesOneAtATime(MethodInsnNode end, Uses uses) {
        MethodInsnNode stage = makerOf(end, 0, uses);
        // It has all its elements before it gives the first, either way. A stage after it would run ahead.
        if (stage != null && isStage(stage) && stage.name.equals("sorted")) {
            stage = makerOf(stage, 0, uses);
        }
        while (stage != null && isStage(stage) && ONE_AT_A_TIME.contains(stage.name)) {
            stage = makerOf(stage, 0, uses);
        }
        return stage != null && !isStage(stage) && isPlainSource(stage);
    }

    private boolean isStage(MethodInsnNode call) {
        return call.getOpcode() != Opcodes.INVOKESTATIC && hierarchy.isSubtype(call.owner, BASE_STREAM);
    }

    /** A collection's stream may be the program's own, and its iterator notices a change at other times than its {@code forEach}. */
    private static boolean isPlainSource(MethodInsnNode call) {
        return PLAIN_SOURCES.matcher(call.owner + "." + call.name).matches();
    }

    /** {@return the call that an operand always comes from, or null if there is none} */
    private static @Nullable MethodInsnNode makerOf(MethodInsnNode call, int operand, Uses uses) {
        List<AbstractInsnNode> origins = uses.originsOf(new Uses.Use(call, operand));
        return origins.size() == 1 && origins.getFirst() instanceof MethodInsnNode maker ? maker : null;
    }

    /** Any call through an interface that is not the JDK's may be a send, and so may one of the API's. */
    private boolean maySend(String lambda) {
        ClassNode type = hierarchy.find(lambda);
        Set<MethodNode> seen = new HashSet<>(type == null ? List.of() : type.methods);
        Deque<MethodNode> pending = new ArrayDeque<>(seen);
        while (!pending.isEmpty()) {
            for (AbstractInsnNode instruction : pending.remove().instructions) {
                if (instruction instanceof MethodInsnNode call) {
                    if (isSend(call)) {
                        return true;
                    }
                    bySignature.getOrDefault(call.name + call.desc, List.of()).stream()
                            .filter(callee -> !callee.name.equals("<init>") && seen.add(callee))
                            .forEach(pending::add);
                }
            }
        }
        return false;
    }

    private static boolean isSend(MethodInsnNode call) {
        return (call.getOpcode() == Opcodes.INVOKEINTERFACE && !Hierarchy.isPlatform(call.owner))
                || call.owner.equals("idem/api/Merged")
                || (call.owner.equals("idem/api/Idem") && call.name.equals("spawn"));
    }
}
