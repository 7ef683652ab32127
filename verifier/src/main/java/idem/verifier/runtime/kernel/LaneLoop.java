package idem.verifier.runtime.kernel;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Writes a static method that runs a kernel's steps, in their order, for a range of lanes. Captures are its last arguments. */
abstract sealed class LaneLoop permits ScalarLoop, VectorLoop {
    static final String METHOD = "run";

    final Type[] captures;

    private final List<Step> steps;

    /** The local variable of each value so far. */
    private final List<Integer> locals = new ArrayList<>();

    LaneLoop(Type[] captures, List<Step> steps) {
        this.captures = captures;
        this.steps = steps;
    }

    final void write(ClassVisitor owner, String descriptor) {
        var code = new GeneratorAdapter(Opcodes.ACC_STATIC, new Method(METHOD, descriptor), null, null, owner);
        writeBody(code);
        code.returnValue();
        code.endMethod();
    }

    abstract void writeBody(GeneratorAdapter code);

    /** Leaves the step's result on the stack, given the local variable that holds the lane. */
    abstract void writeStep(GeneratorAdapter code, Step step, int lane);

    /** Turns the scalar on the stack, which is the same for all lanes, into a value. */
    abstract void spread(GeneratorAdapter code, Type scalar);

    /** {@return the type in which this loop holds values of a scalar type} */
    abstract Type holder(Type scalar);

    final void loadCapture(GeneratorAdapter code, int capture) {
        code.loadArg(code.getArgumentTypes().length - captures.length + capture);
    }

    final void loadOperand(GeneratorAdapter code, Step step, int operand) {
        code.loadLocal(locals.get(step.operands().get(operand)));
    }

    /** Writes {@code for (; lane < end; lane += stride) steps}, for the local variables given. */
    final void writeLoop(GeneratorAdapter code, int lane, int end, int stride) {
        for (int capture = 0; capture < captures.length; capture++) {
            loadCapture(code, capture);
            spread(code, captures[capture]);
            keep(code, captures[capture]);
        }
        Label head = code.mark();
        Label done = code.newLabel();
        code.loadLocal(lane);
        code.loadLocal(end);
        code.ifICmp(GeneratorAdapter.GE, done);
        for (Step step : steps) {
            Operation operation = step.operation();
            if (operation != Operation.LANE && step.operands().isEmpty()) {
                code.visitLdcInsn(step.constant());
                spread(code, operation.result());
            } else {
                writeStep(code, step, lane);
            }
            keep(code, operation.result());
        }
        code.iinc(lane, stride);
        code.goTo(head);
        code.mark(done);
    }

    /** Pops an int into a new local variable, and returns that. */
    static int keepInt(GeneratorAdapter code) {
        int local = code.newLocal(Type.INT_TYPE);
        code.storeLocal(local);
        return local;
    }

    private void keep(GeneratorAdapter code, Type scalar) {
        if (scalar.getSort() == Type.VOID) {
            locals.add(-1);
        } else {
            locals.add(code.newLocal(holder(scalar)));
            code.storeLocal(locals.getLast());
        }
    }
}
