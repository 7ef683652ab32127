package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/** Facts about single instructions. */
final class Instructions {
    /** The engine's class that the rewritten code calls. */
    static final String CONTEXT = "idem/engine/frames/ContinuationContext";

    private Instructions() {}

    /** {@return whether this is a call that the runtime may suspend} Each takes one operand, a reference. */
    static boolean isLeaf(MethodInsnNode call) {
        return (call.owner.equals("idem/api/Future") && call.name.equals("get"))
                || (call.owner.equals("idem/api/spi/NamedFuture") && call.name.equals("read"))
                || (call.owner.equals("idem/api/Idem") && call.name.equals("serve"));
    }

    static boolean isReturn(AbstractInsnNode instruction) {
        return instruction.getOpcode() >= Opcodes.IRETURN && instruction.getOpcode() <= Opcodes.RETURN;
    }

    static boolean fallsThrough(AbstractInsnNode instruction) {
        return switch (instruction.getOpcode()) {
            case Opcodes.GOTO, Opcodes.ATHROW, Opcodes.TABLESWITCH, Opcodes.LOOKUPSWITCH -> false;
            default -> !isReturn(instruction);
        };
    }

    static List<LabelNode> jumpTargets(AbstractInsnNode instruction) {
        return switch (instruction) {
            case JumpInsnNode jump -> List.of(jump.label);
            case TableSwitchInsnNode table -> cases(table.labels, table.dflt);
            case LookupSwitchInsnNode lookup -> cases(lookup.labels, lookup.dflt);
            default -> List.of();
        };
    }

    /** {@return the first node from {@code node} on that is not a label, line number or frame} */
    static AbstractInsnNode executable(AbstractInsnNode node) {
        AbstractInsnNode found = node;
        while (found.getOpcode() < 0) {
            found = found.getNext();
        }
        return found;
    }

    static MethodInsnNode currentContext() {
        return new MethodInsnNode(Opcodes.INVOKESTATIC, CONTEXT, "current", "()L" + CONTEXT + ";");
    }

    static MethodInsnNode onContext(String method, String descriptor) {
        return new MethodInsnNode(Opcodes.INVOKEVIRTUAL, CONTEXT, method, descriptor);
    }

    /** {@return a call of one of the current context's methods that take and return nothing} */
    static InsnList tell(String method) {
        var code = new InsnList();
        code.add(currentContext());
        code.add(onContext(method, "()V"));
        return code;
    }

    private static List<LabelNode> cases(List<LabelNode> labels, LabelNode otherwise) {
        List<LabelNode> all = new ArrayList<>(labels);
        all.add(otherwise);
        return all;
    }
}
