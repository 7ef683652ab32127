package idem.verifier.jdk;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Where the operands of one method's instructions come from, seen through its local variables. A parameter comes from a
 * made-up {@code NEW} of its type, and a caught exception from its handler's label.
 */
final class Operands {
    private static final Type OBJECT = Type.getType(Object.class);

    private final MethodNode method;
    private final List<AbstractInsnNode> parameters = new ArrayList<>();
    private final Frame<SourceValue>[] frames;

    Operands(String owner, MethodNode method) {
        this.method = method;
        try {
            frames = new Analyzer<>(new ThroughLocals()).analyze(owner, method);
        } catch (AnalyzerException e) {
            throw new IllegalStateException(owner + "." + method.name, e);
        }
    }

    /** {@return the instructions that may have made the operand that is {@code depth} below the top of the stack} */
    Set<AbstractInsnNode> sources(AbstractInsnNode user, int depth) {
        Frame<SourceValue> frame = frames[method.instructions.indexOf(user)];
        return frame == null ? Set.of() : frame.getStack(frame.getStackSize() - 1 - depth).insns;
    }

    /** {@return the origin that stands for a parameter; the receiver is the first} */
    AbstractInsnNode parameter(int index) {
        return parameters.get(index);
    }

    /** {@return the same, but seen through casts} */
    List<AbstractInsnNode> origins(AbstractInsnNode user, int depth) {
        return sources(user, depth).stream()
                .flatMap(source ->
                        source.getOpcode() == Opcodes.CHECKCAST ? origins(source, 0).stream() : Stream.of(source))
                .toList();
    }

    /** {@return the types that the bytecode declares for an operand; none if it is always null} */
    List<Type> types(AbstractInsnNode user, int depth) {
        return sources(user, depth).stream()
                .filter(source -> source.getOpcode() != Opcodes.ACONST_NULL)
                .map(Operands::typeMadeBy)
                .toList();
    }

    private static Type typeMadeBy(AbstractInsnNode source) {
        return switch (source) {
            case MethodInsnNode call -> Type.getReturnType(call.desc);
            case InvokeDynamicInsnNode call -> Type.getReturnType(call.desc);
            case FieldInsnNode field -> Type.getType(field.desc);
            case LdcInsnNode constant -> Type.getType(constant.cst instanceof Type ? Class.class : String.class);
            case TypeInsnNode typed when typed.getOpcode() != Opcodes.ANEWARRAY -> Type.getObjectType(typed.desc);
            default -> OBJECT;
        };
    }

    private final class ThroughLocals extends SourceInterpreter {
        ThroughLocals() {
            super(Opcodes.ASM9);
        }

        @Override
        public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
            return value;
        }

        @Override
        public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            parameters.add(new TypeInsnNode(Opcodes.NEW, type.getInternalName()));
            return new SourceValue(type.getSize(), parameters.getLast());
        }

        @Override
        public SourceValue newExceptionValue(TryCatchBlockNode block, Frame<SourceValue> frame, Type type) {
            return new SourceValue(1, block.handler);
        }
    }
}
