package idem.verifier.runtime.kernel;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.List;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/** Writes a static method that runs a kernel's steps, in their order, for a range of lanes. */
abstract sealed class LaneLoop permits ScalarLoop, VectorLoop {
    private static final String METHOD = "run";

    /** Stands in for {@link idem.verifier.runtime.Opaque#longZero}, which a class among the JDK's can't see. */
    private static final String ZERO = "zero";

    /** Defines the loop's class, in its own package. */
    private final Lookup home;

    final Type[] captures;
    final List<Step> steps;

    private final Type owner;

    /** The local variable of each value so far. */
    private final int[] locals;

    /** @param name of the class, which the options of a node's JIT refer to */
    LaneLoop(Lookup home, String name, Type[] captures, List<Step> steps) {
        this.home = home;
        this.owner = Type.getObjectType(home.lookupClass().getPackageName().replace('.', '/') + "/" + name);
        this.captures = captures;
        this.steps = steps;
        this.locals = new int[captures.length + steps.size()];
    }

    /** Writes the method, whose type must be the one that the subclass describes, and loads it. */
    final MethodHandle define(MethodType type) {
        try {
            Lookup kernel = home.defineHiddenClass(write(type.descriptorString()), true);
            return kernel.findStatic(kernel.lookupClass(), METHOD, type);
        } catch (ReflectiveOperationException e) {
            throw new InternalError("can't define a kernel", e);
        }
    }

    private byte[] write(String descriptor) {
        ClassWriter type = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
        type.visit(
                Opcodes.V25,
                Opcodes.ACC_FINAL | Opcodes.ACC_SUPER,
                owner.getInternalName(),
                null,
                "java/lang/Object",
                null);
        type.visitField(Opcodes.ACC_STATIC, ZERO, "J", null, null);
        var code = new GeneratorAdapter(Opcodes.ACC_STATIC, new Method(METHOD, descriptor), null, null, type);
        writeBody(code);
        code.returnValue();
        code.endMethod();
        return type.toByteArray();
    }

    abstract void writeBody(GeneratorAdapter code);

    /** Leaves the step's result on the stack, given the local variable that holds the lane. */
    abstract void writeStep(GeneratorAdapter code, Step step, int lane);

    /** Turns the scalar on the stack, which is the same for all lanes, into a value. */
    abstract void spread(GeneratorAdapter code, Type scalar);

    /** Adds the scalar long on the stack to the value below it. */
    abstract void addScalar(GeneratorAdapter code);

    /** {@return the type in which this loop holds values of a scalar type} */
    abstract Type holder(Type scalar);

    /** Follows the steps in each turn of the loop. */
    void endTurn(GeneratorAdapter code, int lane) {}

    final void loadLastResult(GeneratorAdapter code) {
        code.loadLocal(locals[locals.length - 1]);
    }

    /** Captures are the method's last arguments, unless a subclass has them elsewhere. */
    void loadCapture(GeneratorAdapter code, int capture) {
        code.loadArg(code.getArgumentTypes().length - captures.length + capture);
    }

    /** Loads a capture from its bits, which are in the method's last argument, a {@code long[]}. */
    final void unpackCapture(GeneratorAdapter code, int capture) {
        code.loadArg(code.getArgumentTypes().length - 1);
        code.push(capture);
        code.arrayLoad(Type.LONG_TYPE);
        if (captures[capture].equals(Type.DOUBLE_TYPE)) {
            Operation.BITS_TO_DOUBLE.scalarInstruction().accept(code);
        } else {
            code.cast(Type.LONG_TYPE, captures[capture]);
        }
    }

    final void loadOperand(GeneratorAdapter code, Step step, int operand) {
        int value = step.operands().get(operand);
        code.loadLocal(locals[value]);
        if (step.operation() == Operation.MULTIPLY_LONGS && operand == 1 && !isLiteral(value)) {
            code.getStatic(owner, ZERO, Type.LONG_TYPE);
            addScalar(code);
        }
    }

    /** Writes {@code for (; lane < end; lane += stride) steps}, for the local variables given. */
    final void writeLoop(GeneratorAdapter code, int lane, int end, int stride) {
        for (int capture = 0; capture < captures.length; capture++) {
            loadCapture(code, capture);
            spread(code, captures[capture]);
            keep(code, capture, captures[capture]);
        }
        Label head = code.mark();
        Label done = code.newLabel();
        code.loadLocal(lane);
        code.loadLocal(end);
        code.ifICmp(GeneratorAdapter.GE, done);
        writeSteps(code, lane);
        endTurn(code, lane);
        code.iinc(lane, stride);
        code.goTo(head);
        code.mark(done);
    }

    /** Pops an int into a new local variable, and returns that. */
    static int keepInt(GeneratorAdapter code) {
        return keepAs(code, Type.INT_TYPE);
    }

    /** Pops a value into a new local variable, and returns that. */
    static int keepAs(GeneratorAdapter code, Type type) {
        int local = code.newLocal(type);
        code.storeLocal(local);
        return local;
    }

    void writeSteps(GeneratorAdapter code, int lane) {
        for (int value = captures.length; value < locals.length; value++) {
            compute(code, value, lane);
        }
    }

    /** Writes one step, and keeps its result. */
    final void compute(GeneratorAdapter code, int value, int lane) {
        Step step = stepOf(value);
        if (step.operation() != Operation.LANE && step.operands().isEmpty()) {
            code.visitLdcInsn(step.constant());
            spread(code, step.operation().result());
        } else {
            writeStep(code, step, lane);
        }
        keep(code, value, step.operation().result());
    }

    final Step stepOf(int value) {
        return steps.get(value - captures.length);
    }

    private boolean isLiteral(int value) {
        return value >= captures.length && stepOf(value).operation() == Operation.LONG_CONSTANT;
    }

    private void keep(GeneratorAdapter code, int value, Type scalar) {
        if (scalar.getSort() != Type.VOID) {
            locals[value] = keepAs(code, holder(scalar));
        }
    }
}
