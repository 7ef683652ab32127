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
 * Refuses a call that can send nothing but a sorted map or set with a lambda for its comparator, wherever that was made. An executor
 * would refuse that only once the run got there, as it does if the call may also send something else, or the tree is inside a value.
 */
public final class SentTrees {
    private static final Set<String> TREES = Set.of("java/util/TreeMap", "java/util/TreeSet");

    private final Interfaces interfaces;
    private final Origins origins;

    /** The instructions that allocate such trees. */
    private final Set<Place> trees = new HashSet<>();

    private SentTrees(Origins origins, Interfaces interfaces) {
        this.interfaces = interfaces;
        this.origins = origins;
    }

    /** Judges the reachable methods, once {@code interfaces} has judged every object's interface. */
    public static void judge(Origins origins, Interfaces interfaces) {
        new SentTrees(origins, interfaces).judge();
    }

    private void judge() {
        for (Place place : origins.code()) {
            if (givesAComparator(place.instruction())
                    && origins.local(place, 1).stream().allMatch(this::isLambda)) {
                trees.addAll(origins.local(place, 2));
            }
        }
        for (Place place : trees.isEmpty() ? List.<Place>of() : origins.code()) {
            if (sendsATree(place)) {
                interfaces.refuse(
                        RefusalCode.NOT_A_VALUE,
                        place.location(),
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

    private boolean isLambda(Place producer) {
        if (!(producer.instruction() instanceof MethodInsnNode call && call.owner.equals("java/util/Comparator"))) {
            return producer.instruction() instanceof InvokeDynamicInsnNode;
        }
        return call.name.startsWith("comparing")
                || call.name.startsWith("thenComparing")
                || (call.name.equals("reversed")
                        && origins.local(producer, 1).stream().allMatch(this::isLambdaAtOnce));
    }

    /** Does not look behind a second {@code reversed}, which in a loop could be the same one. */
    private boolean isLambdaAtOnce(Place producer) {
        return !(producer.instruction() instanceof MethodInsnNode call && call.name.equals("reversed"))
                && isLambda(producer);
    }

    private boolean sendsATree(Place place) {
        if (place.instruction().getOpcode() == Opcodes.ARETURN) {
            String signature = place.method().name + place.method().desc;
            return place.owner().interfaces.stream().anyMatch(type -> interfaces.isRequest(type, signature))
                    && origins.local(place, 1).stream()
                            .anyMatch(producer -> producer.instruction() instanceof MethodInsnNode call
                                    && call.owner.equals("idem/api/Future")
                                    && call.name.equals("of")
                                    && isATree(producer, 1));
        }
        if (!(place.instruction() instanceof MethodInsnNode call)) {
            return false;
        }
        if (SpawnSite.isSpawn(call.owner, call.name)) {
            return isATree(place, 1);
        }
        Type[] parameters = Type.getArgumentTypes(call.desc);
        return interfaces.isRequest(call.owner, call.name + call.desc)
                && IntStream.rangeClosed(1, parameters.length)
                        .filter(fromTop -> parameters[parameters.length - fromTop].getSort() == Type.OBJECT)
                        .anyMatch(fromTop -> isATree(place, fromTop));
    }

    /** An instruction that can't be reached has no operands. */
    private boolean isATree(Place use, int fromTop) {
        List<Place> producers = origins.all(use, fromTop);
        return !producers.isEmpty() && trees.containsAll(producers);
    }
}
