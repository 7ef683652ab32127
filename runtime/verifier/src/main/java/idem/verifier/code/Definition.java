package idem.verifier.code;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.rewrite.DeadCode;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/** A statement of a static initializer that computes one constant. */
record Definition(FieldNode constant, List<AbstractInsnNode> instructions) {
    /** {@return the statements of that kind in a static initializer, apart from those in a {@code try}} */
    static List<Definition> in(Method initializer, Hierarchy hierarchy) {
        InsnList code = initializer.node().instructions;
        Frame<?>[] frames = DeadCode.framesOf(initializer);
        List<Definition> definitions = new ArrayList<>();
        List<AbstractInsnNode> statement = new ArrayList<>();
        boolean isSimple = false;
        for (int i = 0; i < frames.length; i++) {
            AbstractInsnNode instruction = code.get(i);
            if (frames[i] != null && frames[i].getStackSize() == 0) {
                statement.clear();
                isSimple = true;
            }
            isSimple &= frames[i] != null && isStraight(instruction) && !isInATry(initializer, i);
            if (instruction.getOpcode() >= 0) {
                statement.add(instruction);
            }
            if (isSimple && instruction.getOpcode() == Opcodes.PUTSTATIC && frames[i].getStackSize() == 1) {
                Hierarchy.Field field = hierarchy.resolve((FieldInsnNode) instruction);
                if (field != null && (field.node().access & Opcodes.ACC_FINAL) != 0) {
                    definitions.add(new Definition(field.node(), List.copyOf(statement)));
                }
            }
        }
        return definitions;
    }

    /** {@return whether it can change nothing else: it runs only the JDK's code, on nothing that was there before} */
    boolean standsAlone() {
        for (AbstractInsnNode instruction : instructions.subList(0, instructions.size() - 1)) {
            boolean isAlone = switch (instruction) {
                case MethodInsnNode call -> Hierarchy.isPlatform(call.owner);
                case FieldInsnNode access ->
                    access.getOpcode() == Opcodes.GETSTATIC
                            && (Hierarchy.isPlatform(access.owner) || Footprints.isValue(Type.getType(access.desc)));
                default -> true;
            };
            if (!isAlone) {
                return false;
            }
        }
        return true;
    }

    private static boolean isStraight(AbstractInsnNode instruction) {
        return !(instruction instanceof JumpInsnNode
                || instruction instanceof TableSwitchInsnNode
                || instruction instanceof LookupSwitchInsnNode
                || instruction instanceof FrameNode
                || instruction instanceof VarInsnNode
                || instruction instanceof IincInsnNode);
    }

    private static boolean isInATry(Method method, int index) {
        InsnList code = method.node().instructions;
        return method.node().tryCatchBlocks.stream()
                .anyMatch(block -> code.indexOf(block.start) < index && index < code.indexOf(block.end));
    }
}
