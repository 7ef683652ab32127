package idem.verifier.runtime.kernel;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Writes {@code void run(int from, int count, captures...)}, which does one lane at a time. A missing or short array makes
 * it throw just where the program's own code would.
 */
sealed class ScalarLoop extends LaneLoop permits ScalarSum {
    ScalarLoop(Type[] captures, List<Step> steps) {
        this(MethodHandles.lookup(), "Kernel", captures, steps);
    }

    ScalarLoop(Lookup home, String name, Type[] captures, List<Step> steps) {
        super(home, name, captures, steps);
    }

    @Override
    void writeBody(GeneratorAdapter code) {
        code.loadArg(0);
        int lane = keepInt(code);
        code.loadArg(1);
        writeLoop(code, lane, keepInt(code), 1);
    }

    @Override
    void writeStep(GeneratorAdapter code, Step step, int lane) {
        if (step.operation() == Operation.LANE) {
            code.loadLocal(lane);
            code.visitInsn(Opcodes.I2L);
            return;
        }
        Type[] operands = step.operation().operands();
        for (int operand = 0; operand < operands.length; operand++) {
            loadOperand(code, step, operand);
            if (operands[operand].getSort() == Type.ARRAY) {
                code.loadLocal(lane);
            }
        }
        step.operation().scalarInstruction().accept(code);
    }

    @Override
    void spread(GeneratorAdapter code, Type scalar) {}

    @Override
    void addScalar(GeneratorAdapter code) {
        code.visitInsn(Opcodes.LADD);
    }

    @Override
    Type holder(Type scalar) {
        return scalar;
    }
}
