package idem.verifier.graph;

import idem.api.spi.Misuse;
import idem.verifier.graph.Origins.Place;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Refuses a method that makes a sorted map or set with a lambda for its comparator, and sends it. An executor would refuse
 * that only once the run got there, as it does for a tree that came from a field or from another method.
 */
public final class SentTrees {
    private static final Set<String> TREES = Set.of("java/util/TreeMap", "java/util/TreeSet");

    private final ClassNode owner;
    private final MethodNode method;
    private final Interfaces interfaces;
    private final Origins origins;

    /** The instructions that allocate such trees. */
    private final List<AbstractInsnNode> trees = new ArrayList<>();

    private SentTrees(ClassNode owner, MethodNode method, Origins origins, Interfaces interfaces) {
        this.owner = owner;
        this.method = method;
        this.interfaces = interfaces;
        this.origins = origins;
    }

    /** Judges the reachable methods, once {@code interfaces} has judged every object's interface. */
    public static void judge(Origins origins, Interfaces interfaces) {
        Set<MethodNode> judged = new HashSet<>();
        for (Place place : origins.code()) {
            if (givesAComparator(place.instruction()) && judged.add(place.method())) {
                new SentTrees(place.owner(), place.method(), origins, interfaces).judge();
            }
        }
    }

    private void judge() {
        for (AbstractInsnNode instruction : method.instructions) {
            if (givesAComparator(instruction)
                    && operand(instruction, 1).stream().allMatch(this::isLambda)) {
                trees.addAll(operand(instruction, 2));
            }
        }
        for (AbstractInsnNode instruction : method.instructions) {
            if (sendsATree(instruction)) {
                interfaces.refuse(
                        RefusalCode.NOT_A_VALUE,
                        new Place(owner, method, instruction).location(),
                        "a sorted map or set is sent, and its comparator is a lambda",
                        Misuse.FOR_A_COMPARATOR);
            }
        }
    }

    private static boolean givesAComparator(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call
                && TREES.contains(call.owner)
                && call.name.equals("<init>")
                && call.desc.equals("(Ljava/util/Comparator;)V");
    }

    private boolean isLambda(AbstractInsnNode producer) {
        if (!(producer instanceof MethodInsnNode call && call.owner.equals("java/util/Comparator"))) {
            return producer instanceof InvokeDynamicInsnNode;
        }
        return call.name.startsWith("comparing")
                || call.name.startsWith("thenComparing")
                || (call.name.equals("reversed") && operand(call, 1).stream().allMatch(this::isLambdaAtOnce));
    }

    /** Does not look behind a second {@code reversed}, which in a loop could be the same one. */
    private boolean isLambdaAtOnce(AbstractInsnNode producer) {
        return !(producer instanceof MethodInsnNode call && call.name.equals("reversed")) && isLambda(producer);
    }

    private boolean sendsATree(AbstractInsnNode instruction) {
        if (instruction.getOpcode() == Opcodes.ARETURN) {
            return owner.interfaces.stream().anyMatch(type -> interfaces.isRequest(type, method.name + method.desc))
                    && operand(instruction, 1).stream()
                            .anyMatch(producer -> producer instanceof MethodInsnNode call
                                    && call.owner.equals("idem/api/Future")
                                    && call.name.equals("of")
                                    && isATree(call, 1));
        } else if (!(instruction instanceof MethodInsnNode call)) {
            return false;
        } else if (SpawnSite.isSpawn(call.owner, call.name)) {
            return isATree(call, 1);
        } else {
            return interfaces.isRequest(call.owner, call.name + call.desc)
                    && IntStream.rangeClosed(1, Type.getArgumentCount(call.desc))
                            .anyMatch(fromTop -> isATree(call, fromTop));
        }
    }

    private boolean isATree(AbstractInsnNode instruction, int fromTop) {
        List<AbstractInsnNode> producers = operand(instruction, fromTop);
        return !producers.isEmpty() && trees.containsAll(producers);
    }

    /** An instruction that can't be reached has no operands. */
    private List<AbstractInsnNode> operand(AbstractInsnNode instruction, int fromTop) {
        return origins.local(new Place(owner, method, instruction), fromTop).stream()
                .map(Place::instruction)
                .toList();
    }
}
