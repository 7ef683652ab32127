package idem.verifier.suspension;

import idem.verifier.classes.Method;
import idem.verifier.vectorizer.LoopVerdict;
import idem.verifier.vectorizer.LoopVerdict.Scalar;
import idem.verifier.vectorizer.LoopVerdict.Vectorized;
import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.plan.LoopPlan;
import idem.verifier.vectorizer.trace.Methods;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;

/** Has the loop compiler judge each of a program's loops. It reads code that has had all other rewrites, and so sees their guards. */
final class VectorizedLoops {
    /** These keep the calls of kernels from taking a method over the JVM's limit. */
    private static final int MOST_INSTRUCTIONS = 3000;

    private static final int MOST_LOOPS = 24;
    private static final int MOST_VARIABLES = 100;

    /** What any loop may spend, which nearly all stay within. */
    private static final long LEAST_STEPS = Budget.MOST_STEPS / 10;

    /** A loop may spend one such share of what those before it have left, so that many long ones can't use up the check's time. */
    private static final int SHARES = 4;

    /** A loop with no known range offers in every iteration, and is usually a search that ends after a few. */
    private static final int LEAST_COST_OF_UNCOUNTED = 25;

    private static final Map<Object, Type> PRIMITIVES = Map.of(
            Opcodes.INTEGER,
            Type.INT_TYPE,
            Opcodes.LONG,
            Type.LONG_TYPE,
            Opcodes.FLOAT,
            Type.FLOAT_TYPE,
            Opcodes.DOUBLE,
            Type.DOUBLE_TYPE);

    private final Methods methods;
    private final Map<AbstractInsnNode, KernelCall> byPoll = new HashMap<>();
    private final List<LoopReport> report = new ArrayList<>();
    private long stepsLeft = SHARES * Budget.MOST_STEPS;

    /** It must see the methods before any is made suspendable. */
    VectorizedLoops(
            Collection<ClassNode> classes, Collection<ProgramMethod> program, Map<ProgramMethod, Loops.Checks> checks) {
        methods = Methods.of(classes);
        program.forEach(method ->
                judgeLoops(method, Objects.requireNonNull(checks.get(method)).polls()));
    }

    /** {@return the call for the loop that polls in front of this instruction, if it has one} */
    @Nullable
    KernelCall callAt(AbstractInsnNode poll) {
        return byPoll.get(poll);
    }

    /** {@return every loop of the program, by class and then in the order of its code} */
    List<LoopReport> report() {
        return report;
    }

    private void judgeLoops(ProgramMethod method, Set<AbstractInsnNode> polls) {
        InsnList code = method.code.instructions;
        var loops = new Loops(method.code);
        SortedMap<Integer, JumpInsnNode> byHead = new TreeMap<>();
        loops.jumpsBack().forEach(back -> byHead.put(code.indexOf(back.label), back));
        if (byHead.isEmpty()) {
            return;
        }
        var named = new Method(method.owner, method.code);
        Function<LabelNode, LoopVerdict> judge = judgeFor(named, byHead.size());
        for (JumpInsnNode back : byHead.values()) {
            AbstractInsnNode head = Instructions.executable(back.label);
            List<AbstractInsnNode> range = loops.rangeOf(back);
            LoopVerdict verdict = judge.apply(back.label);
            if (verdict instanceof Vectorized(List<LoopPlan> plans)
                    && (polls.contains(head) || !loops.isCounted(back))
                    && range.isEmpty()
                    && plans.stream().allMatch(plan -> plan.cost() < LEAST_COST_OF_UNCOUNTED)) {
                verdict = new Scalar("its iterations are short, and it is not of the form for (int i = a; i < b; i++)");
            }
            report.add(new LoopReport(named.toString(), named.location(head), verdict));
            if (verdict instanceof Vectorized vectorized) {
                byPoll.put(polls.contains(head) ? head : back, new KernelCall(vectorized.plans(), range));
            }
        }
    }

    private Function<LabelNode, LoopVerdict> judgeFor(Method method, int loops) {
        if (method.node().name.startsWith("<")) {
            return _ -> new Scalar("it is in a constructor or an initializer");
        } else if (method.node().instructions.size() > MOST_INSTRUCTIONS || loops > MOST_LOOPS) {
            return _ -> new Scalar("its method is too long");
        }
        var liveness = new Liveness(method.node());
        return head -> judge(method, head, liveness);
    }

    private LoopVerdict judge(Method method, LabelNode head, Liveness liveness) {
        AbstractInsnNode at = head;
        while (at.getOpcode() < 0 && !(at instanceof FrameNode)) {
            at = at.getNext();
        }
        if (!(at instanceof FrameNode frame) || !frame.stack.isEmpty()) {
            return new Scalar("it is inside an expression");
        }
        SortedMap<Integer, Type> live = new TreeMap<>();
        int slot = 0;
        for (Object local : frame.local) {
            Type type = local instanceof String name ? Type.getObjectType(name) : PRIMITIVES.get(local);
            if (liveness.isLiveBefore(method.node().instructions.indexOf(head), slot)) {
                if (type == null) {
                    return new Scalar("it is inside an expression");
                }
                live.put(slot, type);
            }
            slot += type == null ? 1 : type.getSize();
        }
        if (live.size() > MOST_VARIABLES) {
            return new Scalar("it has too many variables");
        }
        var budget = new Budget(Math.max(LEAST_STEPS, stepsLeft / SHARES));
        LoopVerdict verdict = LoopVerdict.of(methods, method, head, live, budget);
        stepsLeft -= Math.max(0, budget.spent() - LEAST_STEPS);
        return verdict;
    }
}
