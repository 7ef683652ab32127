package idem.verifier.vectorizer;

import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.rewrite.Lambdas;
import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.plan.LoopPlan;
import idem.verifier.vectorizer.trace.Guesses;
import idem.verifier.vectorizer.trace.LoopTracer;
import idem.verifier.vectorizer.trace.Methods;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A call of {@link idem.api.Lanes#forEach}. It gets a loop of its own in its lambda's class, which is vectorized like any
 * other. All that the call adds is the refusal of a lambda that could not be.
 */
public record LanesCall(Method caller, MethodInsnNode call, Method loop) {
    private static final int COUNT = 0;
    private static final int KERNEL = 1;
    private static final int LANE = 2;

    /** Running out refuses the program, so this is nearly all the time that the check has. */
    private static final long MOST_STEPS = 30 * Budget.MOST_STEPS;

    /** Returns the calls whose kernels can run wholly in vectors, and refuses the others. */
    public static List<LanesCall> in(
            Collection<Method> callers, Methods methods, Hierarchy hierarchy, Findings findings) {
        List<LanesCall> calls = new ArrayList<>();
        for (Method caller : callers) {
            for (AbstractInsnNode instruction : caller.node().instructions) {
                if (instruction instanceof MethodInsnNode call
                        && call.owner.equals("idem/api/Lanes")
                        && call.name.equals("forEach")) {
                    ClassNode lambda = lambdaOf(call, hierarchy);
                    if (lambda == null) {
                        findings.refuse(
                                RefusalCode.NOT_LANE_WISE,
                                new Site(caller, call),
                                "the kernel is not known here",
                                "write it as a lambda in the call of Lanes.forEach.");
                    } else {
                        calls.add(new LanesCall(caller, call, new Method(lambda, loopOver(lambda, call))));
                        calls.getLast().check(methods, findings);
                    }
                }
            }
        }
        return calls;
    }

    /** Redirects the call to its loop. */
    public void link() {
        loop.owner().methods.add(loop.node());
        call.owner = loop.owner().name;
    }

    private void check(Methods methods, Findings findings) {
        var back = (JumpInsnNode) Arrays.stream(loop.node().instructions.toArray())
                .filter(instruction -> instruction.getOpcode() == Opcodes.GOTO)
                .findFirst()
                .orElseThrow();
        var live = new TreeMap<>(
                Map.of(COUNT, Type.INT_TYPE, KERNEL, Type.getObjectType(loop.owner().name), LANE, Type.INT_TYPE));
        try {
            if (!LoopPlan.isLaneWise(
                    LoopTracer.trace(methods, loop, back.label, live, new Guesses(1), new Budget(MOST_STEPS)))) {
                throw new NotVectorizable("one lane may see another, or an operation has no form in vectors");
            }
        } catch (NotVectorizable reason) {
            findings.refuse(
                    RefusalCode.NOT_LANE_WISE,
                    new Site(caller, call),
                    "the kernel can't run in vectors, because " + reason.getMessage(),
                    "keep to what Lanes.forEach lists, or write an ordinary loop.");
        }
    }

    private static @Nullable ClassNode lambdaOf(MethodInsnNode call, Hierarchy hierarchy) {
        AbstractInsnNode before = call.getPrevious();
        // This stops at a frame, which marks where another path joins.
        while (before instanceof LabelNode || before instanceof LineNumberNode) {
            before = before.getPrevious();
        }
        return before instanceof MethodInsnNode creation && Lambdas.isCreation(creation)
                ? hierarchy.find(creation.owner)
                : null;
    }

    private static MethodNode loopOver(ClassNode lambda, MethodInsnNode call) {
        var loop = new MethodNode(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, call.name, call.desc, null, null);
        Object[] locals = {Opcodes.INTEGER, lambda.name, Opcodes.INTEGER};
        var head = new Label();
        var end = new Label();
        loop.visitVarInsn(Opcodes.ALOAD, KERNEL);
        loop.visitTypeInsn(Opcodes.CHECKCAST, lambda.name);
        loop.visitVarInsn(Opcodes.ASTORE, KERNEL);
        loop.visitInsn(Opcodes.ICONST_0);
        loop.visitVarInsn(Opcodes.ISTORE, LANE);

        loop.visitLabel(head);
        loop.visitLineNumber(lineOf(call), head);
        loop.visitFrame(Opcodes.F_NEW, locals.length, locals, 0, new Object[0]);
        loop.visitVarInsn(Opcodes.ILOAD, LANE);
        loop.visitVarInsn(Opcodes.ILOAD, COUNT);
        loop.visitJumpInsn(Opcodes.IF_ICMPGE, end);
        loop.visitVarInsn(Opcodes.ALOAD, KERNEL);
        loop.visitVarInsn(Opcodes.ILOAD, LANE);
        loop.visitMethodInsn(Opcodes.INVOKEVIRTUAL, lambda.name, "accept", "(I)V", false);
        loop.visitIincInsn(LANE, 1);
        loop.visitJumpInsn(Opcodes.GOTO, head);

        loop.visitLabel(end);
        loop.visitFrame(Opcodes.F_NEW, locals.length, locals, 0, new Object[0]);
        loop.visitInsn(Opcodes.RETURN);
        loop.visitMaxs(2, locals.length);
        return loop;
    }

    private static int lineOf(AbstractInsnNode instruction) {
        for (AbstractInsnNode at = instruction; at != null; at = at.getPrevious()) {
            if (at instanceof LineNumberNode number) {
                return number.line;
            }
        }
        return 0;
    }
}
