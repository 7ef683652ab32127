package idem.verifier.rewrite;

import idem.verifier.classes.Method;
import idem.verifier.runtime.kernel.Step;
import idem.verifier.runtime.kernel.SumKernel;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.InstructionAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A loop of the form {@code for (; counter < bound; counter++) sum += term}, where the term is a pure function of the
 * counter that can't throw, and nothing else passes from one turn to the next.
 *
 * @param counter the slot of an int
 * @param sum the slot of a double
 * @param bound code that gives an int, and has no effect
 * @param captures what the term reads, none of which the loop changes
 * @param steps whose last gives the term
 */
public record SumLoop(int counter, int sum, List<AbstractInsnNode> bound, List<Capture> captures, List<Step> steps)
        implements LoopVerdict {
    private static final String KERNEL = Type.getInternalName(SumKernel.class);
    private static final Handle LINK = new Handle(
            Opcodes.H_INVOKESTATIC,
            KERNEL,
            "link",
            MethodType.methodType(
                            CallSite.class, Lookup.class, String.class, MethodType.class, String.class, String.class)
                    .descriptorString(),
            false);

    /** An int, long or double, and the code that loads it. */
    record Capture(Type type, List<AbstractInsnNode> load) {}

    /**
     * Judges an innermost loop that begins by testing whether a counter has risen to a bound, and ends by adding 1 to it.
     *
     * @param back the jump that follows that addition
     * @param targets gives the one method of the program that a call enters, or null
     */
    public static LoopVerdict judge(
            Method method, JumpInsnNode back, Function<MethodInsnNode, @Nullable Method> targets) {
        return new SumFinder(method, back, targets).judge();
    }

    /**
     * Returns code for the loop's head, which lets the kernel take some turns, and advances the counter and the sum. It
     * always leaves the last turn to the loop itself, which so sets any other variables as it would have.
     *
     * @param mostTurns code that gives a further limit on the turns, and has no effect
     * @param spare the first of two free slots
     * @param done what follows the code
     */
    public InsnList call(InsnList mostTurns, int spare, LabelNode done) {
        int kernel = spare;
        int turns = spare + 1;
        var method = new MethodNode();
        var code = new InstructionAdapter(method);
        // A short loop pays only for this test. The difference may overflow, so the kernel works it out again.
        copy(bound, method);
        code.load(counter, Type.INT_TYPE);
        code.sub(Type.INT_TYPE);
        code.iconst(SumKernel.FEWEST_TURNS);
        method.instructions.add(new JumpInsnNode(Opcodes.IF_ICMPLT, done));

        Type[] types = captures.stream().map(Capture::type).toArray(Type[]::new);
        code.visitInvokeDynamicInsn(
                "sum", "()L" + KERNEL + ";", LINK, Type.getMethodDescriptor(Type.VOID_TYPE, types), Step.encode(steps));
        code.dup();
        code.visitVarInsn(Opcodes.ASTORE, kernel);
        code.load(counter, Type.INT_TYPE);
        copy(bound, method);
        method.instructions.add(mostTurns);
        code.invokevirtual(KERNEL, "turnsToTake", "(III)I", false);
        code.dup();
        code.store(turns, Type.INT_TYPE);
        method.instructions.add(new JumpInsnNode(Opcodes.IFLT, done));

        code.visitVarInsn(Opcodes.ALOAD, kernel);
        code.load(sum, Type.DOUBLE_TYPE);
        code.load(counter, Type.INT_TYPE);
        code.load(turns, Type.INT_TYPE);
        packCaptures(method, code);
        code.invokevirtual(KERNEL, "add", "(DII[J)D", false);
        code.store(sum, Type.DOUBLE_TYPE);
        code.load(counter, Type.INT_TYPE);
        code.load(turns, Type.INT_TYPE);
        code.add(Type.INT_TYPE);
        code.store(counter, Type.INT_TYPE);
        return method.instructions;
    }

    private void packCaptures(MethodNode method, InstructionAdapter code) {
        code.iconst(captures.size());
        code.newarray(Type.LONG_TYPE);
        for (int number = 0; number < captures.size(); number++) {
            Capture capture = captures.get(number);
            code.dup();
            code.iconst(number);
            copy(capture.load(), method);
            if (capture.type().equals(Type.DOUBLE_TYPE)) {
                code.invokestatic("java/lang/Double", "doubleToRawLongBits", "(D)J", false);
            } else {
                code.cast(capture.type(), Type.LONG_TYPE);
            }
            code.astore(Type.LONG_TYPE);
        }
    }

    private static void copy(List<AbstractInsnNode> code, MethodNode to) {
        code.forEach(instruction -> to.instructions.add(instruction.clone(Map.of())));
    }
}
