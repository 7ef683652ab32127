package idem.verifier.flow;

import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * A method's code, with the origins of each operand traced back through locals and the stack. An origin is the
 * instruction that produced the value, or a marker for a parameter or for a caught exception.
 */
final class Body {
    /** The origin of caught exceptions, and the one place for all elements of arrays and all that the JDK holds. */
    static final AbstractInsnNode HEAP = new InsnNode(Opcodes.NOP);

    private final Method method;
    private final List<AbstractInsnNode> parameters = new ArrayList<>();
    private final List<Site> sites = new ArrayList<>();
    private final Frame<SourceValue>[] frames;

    Body(Method method) {
        this.method = method;
        frames = method.analyze(new Origins());
        for (int i = 0; i < frames.length; i++) {
            AbstractInsnNode instruction = method.node().instructions.get(i);
            if (frames[i] != null && instruction.getOpcode() >= 0) {
                sites.add(new Site(method, instruction));
            }
        }
    }

    /** {@return the types of a call's operands, the receiver first} */
    static List<Type> operandTypes(MethodInsnNode call) {
        List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
        if (call.getOpcode() != Opcodes.INVOKESTATIC) {
            types.addFirst(Type.getObjectType(call.owner));
        }
        return types;
    }

    /** {@return the instructions that can run} */
    List<Site> sites() {
        return sites;
    }

    /** {@return a marker for each parameter, the receiver first} */
    List<AbstractInsnNode> parameters() {
        return parameters;
    }

    /** {@return the origins of the value that lies {@code depth} below the top of the stack} */
    Set<AbstractInsnNode> operand(AbstractInsnNode instruction, int depth) {
        Frame<SourceValue> frame = frames[method.node().instructions.indexOf(instruction)];
        return frame.getStack(frame.getStackSize() - 1 - depth).insns;
    }

    private final class Origins extends SourceInterpreter {
        Origins() {
            super(Opcodes.ASM9);
        }

        @Override
        public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            parameters.add(new InsnNode(Opcodes.NOP));
            return new SourceValue(type.getSize(), parameters.getLast());
        }

        @Override
        public SourceValue newExceptionValue(TryCatchBlockNode block, Frame<SourceValue> frame, Type type) {
            return new SourceValue(1, HEAP);
        }

        @Override
        public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
            return value;
        }
    }
}
