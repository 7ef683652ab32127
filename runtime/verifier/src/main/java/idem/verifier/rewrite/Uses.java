package idem.verifier.rewrite;

import idem.verifier.classes.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** For each value in a method, the instructions that consume it, however it travels through locals and the stack. */
final class Uses {
    /** An instruction, and which of its operands the value is, counting from the deepest on the stack. */
    record Use(AbstractInsnNode instruction, int operand) {}

    private final List<AbstractInsnNode> parameters = new ArrayList<>();
    private final Map<AbstractInsnNode, Set<Use>> uses = new HashMap<>();

    Uses(Method method) {
        var _ = method.analyze(new Recorder());
    }

    /** {@return the marker that stands for the origin of a parameter, of which the receiver is the first} */
    AbstractInsnNode parameter(int index) {
        return parameters.get(index);
    }

    /** {@return the uses of what an instruction produces, or of a parameter} */
    Set<Use> of(AbstractInsnNode origin) {
        return uses.getOrDefault(origin, Set.of());
    }

    /** {@return the instructions and parameters that may have produced an operand} */
    List<AbstractInsnNode> originsOf(Use use) {
        return uses.keySet().stream().filter(origin -> of(origin).contains(use)).toList();
    }

    private final class Recorder extends SourceInterpreter {
        Recorder() {
            super(Opcodes.ASM9);
        }

        @Override
        public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            parameters.add(new InsnNode(Opcodes.NOP));
            return new SourceValue(type.getSize(), parameters.getLast());
        }

        @Override
        public SourceValue newExceptionValue(TryCatchBlockNode block, Frame<SourceValue> frame, Type type) {
            return new SourceValue(1, block.handler);
        }

        @Override
        public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
            return value;
        }

        @Override
        public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
            note(instruction, List.of(value));
            return super.unaryOperation(instruction, value);
        }

        @Override
        public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue first, SourceValue second) {
            note(instruction, List.of(first, second));
            return super.binaryOperation(instruction, first, second);
        }

        @Override
        public SourceValue ternaryOperation(
                AbstractInsnNode instruction, SourceValue first, SourceValue second, SourceValue third) {
            note(instruction, List.of(first, second, third));
            return super.ternaryOperation(instruction, first, second, third);
        }

        @Override
        public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> values) {
            note(instruction, values);
            return super.naryOperation(instruction, values);
        }

        private void note(AbstractInsnNode instruction, List<? extends SourceValue> operands) {
            for (int i = 0; i < operands.size(); i++) {
                for (AbstractInsnNode origin : operands.get(i).insns) {
                    uses.computeIfAbsent(origin, _ -> new HashSet<>()).add(new Use(instruction, i));
                }
            }
        }
    }
}
