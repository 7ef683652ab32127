package idem.verifier.runtime.kernel;

import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Writes {@code double run(double sum, int first, int count, long[] captures)}, which adds one term at a time. It stands in
 * for the program's own loop in a {@link SumTrial}.
 */
final class ScalarSum extends ScalarLoop {
    static final MethodType TYPE =
            MethodType.methodType(double.class, double.class, int.class, int.class, long[].class);

    ScalarSum(Lookup home, Type[] captures, List<Step> steps) {
        super(home, VectorSum.CLASS, captures, steps);
    }

    @Override
    void writeBody(GeneratorAdapter code) {
        VectorLoop.forbidInlining(code);
        code.loadArg(1);
        int lane = keepInt(code);
        code.loadArg(1);
        code.loadArg(2);
        code.visitInsn(Opcodes.IADD);
        writeLoop(code, lane, keepInt(code), 1);
        code.loadArg(0);
    }

    @Override
    void endTurn(GeneratorAdapter code, int term, int lane) {
        code.loadArg(0);
        code.loadLocal(term);
        code.visitInsn(Opcodes.DADD);
        code.storeArg(0);
    }

    @Override
    void loadCapture(GeneratorAdapter code, int capture) {
        unpackCapture(code, capture);
    }
}
