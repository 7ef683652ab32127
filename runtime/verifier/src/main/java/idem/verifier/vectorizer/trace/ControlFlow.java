package idem.verifier.vectorizer.trace;

import idem.verifier.classes.Method;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/** The blocks and loops of a method, by the indexes of its instructions. */
final class ControlFlow {
    /** Where an edge leads that returns from the method. */
    static final int RETURN = Integer.MAX_VALUE;

    /** The lanes that go on at an instruction. */
    record Edge(int target, State state) {}

    final Method method;
    private final InsnList code;
    private final BitSet targets = new BitSet();

    /** For each loop's head, the last jump back to it. */
    private final NavigableMap<Integer, Integer> jumpsBack = new TreeMap<>();

    ControlFlow(Method method) {
        this.method = method;
        code = method.node().instructions;
        for (AbstractInsnNode instruction : code) {
            if (instruction instanceof JumpInsnNode jump) {
                note(instruction, List.of(), jump.label);
            } else if (instruction instanceof TableSwitchInsnNode table) {
                note(instruction, table.labels, table.dflt);
            } else if (instruction instanceof LookupSwitchInsnNode lookup) {
                note(instruction, lookup.labels, lookup.dflt);
            }
        }
    }

    int size() {
        return code.size();
    }

    AbstractInsnNode get(int index) {
        return code.get(index);
    }

    int indexOf(AbstractInsnNode instruction) {
        return code.indexOf(instruction);
    }

    boolean isTarget(int index) {
        return targets.get(index);
    }

    boolean isLoopHead(int index) {
        return jumpsBack.containsKey(index);
    }

    /** An inner loop may leave by jumping straight to this head, and then ends after the last such jump. */
    int endOfLoop(int head) {
        int end = head;
        for (var loop : jumpsBack.tailMap(head).entrySet()) {
            if (loop.getKey() <= end) {
                end = Math.max(end, loop.getValue());
            }
        }
        return end;
    }

    /** {@return the first jump, switch, return or throw from an instruction on} */
    AbstractInsnNode nextTransfer(int from) {
        AbstractInsnNode at = code.get(from);
        while (!isTransfer(at)) {
            at = at.getNext();
        }
        return at;
    }

    static boolean isTransfer(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        return instruction instanceof JumpInsnNode
                || (opcode >= Opcodes.RET && opcode <= Opcodes.RETURN)
                || opcode == Opcodes.ATHROW;
    }

    static boolean isReturn(AbstractInsnNode instruction) {
        return instruction.getOpcode() >= Opcodes.IRETURN && instruction.getOpcode() <= Opcodes.RETURN;
    }

    /** {@return one state for each instruction that the edges lead to} */
    static SortedMap<Integer, State> merge(List<Edge> edges) {
        Map<Integer, List<State>> arriving = new TreeMap<>();
        edges.forEach(edge ->
                arriving.computeIfAbsent(edge.target(), _ -> new ArrayList<>()).add(edge.state()));
        SortedMap<Integer, State> merged = new TreeMap<>();
        arriving.forEach((target, states) -> merged.put(target, State.merge(states)));
        return merged;
    }

    private void note(AbstractInsnNode jump, List<LabelNode> cases, LabelNode label) {
        cases.forEach(other -> note(jump, List.of(), other));
        targets.set(indexOf(label));
        if (indexOf(label) < indexOf(jump)) {
            jumpsBack.put(indexOf(label), indexOf(jump));
        }
    }
}
