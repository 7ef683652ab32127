package idem.verifier.rewrite;

import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.rewrite.LoopVerdict.Scalar;
import idem.verifier.rewrite.SumLoop.Capture;
import idem.verifier.runtime.kernel.Operation;
import idem.verifier.runtime.kernel.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Traces one turn of a counted loop, to see whether it is a {@link SumLoop}. It reads code that has had all other
 * rewrites, so a guard that one of them has added keeps the loop scalar. The tracer knows only operations that can't throw,
 * and is given no array, so a turn that it can follow changes nothing but local variables.
 */
final class SumFinder implements KernelTracer.Scope {
    private static final int MOST_CAPTURES = 32;
    private static final Scalar NO_SUM = new Scalar("it does not add to a local variable of type double");
    private static final Map<Object, Type> NUMBERS =
            Map.of(Opcodes.INTEGER, Type.INT_TYPE, Opcodes.LONG, Type.LONG_TYPE, Opcodes.DOUBLE, Type.DOUBLE_TYPE);

    private final Method method;
    private final JumpInsnNode back;
    private final IincInsnNode step;
    private final Function<MethodInsnNode, @Nullable Method> targets;
    private final List<Capture> captures = new ArrayList<>();
    private final Map<String, Symbol> fields = new HashMap<>();

    /** The slots that a turn may write. */
    private final Set<Integer> written = new HashSet<>();

    /** By slot, the numbers that a turn names and that are set when it begins. */
    private final SortedMap<Integer, Symbol> inputs = new TreeMap<>();

    SumFinder(Method method, JumpInsnNode back, Function<MethodInsnNode, @Nullable Method> targets) {
        this.method = method;
        this.back = back;
        this.step = (IincInsnNode) back.getPrevious();
        this.targets = targets;
    }

    LoopVerdict judge() {
        List<AbstractInsnNode> bound = new ArrayList<>();
        Map<Integer, Type> variables = Map.of();
        AbstractInsnNode test = back.label;
        for (; !(test instanceof JumpInsnNode); test = test.getNext()) {
            if (test instanceof FrameNode frame && bound.isEmpty()) {
                variables = numbersIn(frame);
            } else if (test.getOpcode() >= 0 && test.getOpcode() != Opcodes.SWAP) {
                bound.add(test);
            }
        }
        // That was the counter. A test that lets it reach the bound only leaves one more turn to the loop.
        bound.removeFirst();
        for (AbstractInsnNode at = test.getNext(); !at.equals(step); at = at.getNext()) {
            String obstacle = obstacleIn(at);
            if (obstacle != null) {
                return new Scalar(obstacle);
            }
            noteVariable(at, variables);
        }
        if (written.stream().noneMatch(slot -> input(slot).is(Type.DOUBLE_TYPE))) {
            return NO_SUM;
        } else if (captures.size() > MOST_CAPTURES) {
            return new Scalar("it uses more than " + MOST_CAPTURES + " variables");
        } else if (!bound.stream().allMatch(this::isFixed)) {
            return new Scalar("its bound is not made of variables and fields that stay the same");
        }
        try {
            return trace(test, bound);
        } catch (KernelTracer.Unfit unfit) {
            return new Scalar(unfit.problem.replaceFirst("^(a|the) kernel", "it") + " (" + unfit.site.location() + ")");
        }
    }

    @Override
    public boolean allowsBranches() {
        return true;
    }

    @Override
    public int captures() {
        return MOST_CAPTURES;
    }

    @Override
    public @Nullable Symbol capture(FieldInsnNode read) {
        if (!isOwnNumber(read) || captures.size() >= MOST_CAPTURES) {
            return null;
        }
        List<AbstractInsnNode> load = read.getOpcode() == Opcodes.GETSTATIC
                ? List.of(read)
                : List.of(new VarInsnNode(Opcodes.ALOAD, 0), read);
        return fields.computeIfAbsent(read.name + ' ' + read.desc, _ -> capture(Type.getType(read.desc), load));
    }

    @Override
    public @Nullable Method target(MethodInsnNode call) {
        return targets.apply(call);
    }

    private @Nullable String obstacleIn(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        InsnList code = method.node().instructions;
        if ((opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)
                || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE)) {
            return "it uses an array";
        } else if (opcode == Opcodes.ASTORE || opcode == Opcodes.FSTORE) {
            // The tracer can't tell such values apart, so it would not see them pass from turn to turn.
            return "it sets a variable that holds a float or an object";
        } else if ((opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN)
                || (instruction instanceof JumpInsnNode jump && code.indexOf(jump.label) > code.indexOf(step))) {
            return "it may end early";
        }
        return null;
    }

    private LoopVerdict trace(AbstractInsnNode test, List<AbstractInsnNode> bound) {
        Frame<Symbol> frame = KernelTracer.emptyFrame(method);
        inputs.forEach(frame::setLocal);
        frame.setLocal(step.var, Symbol.LANE);
        if (keepsThis()) {
            frame.setLocal(0, Symbol.THIS);
        }
        var tracer = new KernelTracer(new Site(method, test), this);
        tracer.run(method, frame, test.getNext(), step);
        KernelSteps steps = tracer.steps();

        List<Integer> carried = carriedSlots(frame, steps);
        if (carried.size() > 1) {
            return new Scalar("it carries more than one variable from turn to turn");
        } else if (carried.isEmpty() || !input(carried.getFirst()).is(Type.DOUBLE_TYPE)) {
            return NO_SUM;
        }
        int sum = carried.getFirst();
        int before = input(sum).number();
        Symbol term = termOf(frame.getLocal(sum).number(), before, steps, new HashMap<>());
        if (term.equals(Symbol.UNSET)) {
            return new Scalar("its change to the variable that it carries is not to add one term");
        }
        SortedSet<Integer> needed = steps.neededFor(term.number());
        if (needed.contains(before)) {
            return new Scalar("its term depends on the sum so far");
        }
        SumLoop loop = keepOnly(needed, steps, sum, bound);
        return loop.steps().stream().anyMatch(kept -> kept.operation() == Operation.LANE)
                ? loop
                : new Scalar("its term does not depend on its counter");
    }

    /** {@return the variables that a turn changes, and on whose earlier values such a change depends} */
    private List<Integer> carriedSlots(Frame<Symbol> after, KernelSteps steps) {
        List<Integer> changed = inputs.keySet().stream()
                .filter(slot -> !after.getLocal(slot).equals(input(slot)))
                .toList();
        Set<Integer> needed = new HashSet<>();
        changed.forEach(
                slot -> needed.addAll(steps.neededFor(after.getLocal(slot).number())));
        return changed.stream()
                .filter(slot -> needed.contains(input(slot).number()))
                .toList();
    }

    /**
     * {@return what is added to {@code before} to give {@code after}, or {@link Symbol#UNSET}}
     *
     * @param selected the answers so far for selections, which many paths may share
     */
    private static Symbol termOf(int after, int before, KernelSteps steps, Map<Integer, Symbol> selected) {
        if (after == before) {
            // Only this zero leaves every sum as it is.
            return steps.doubleConstant(-0.0);
        } else if (!steps.isStep(after)) {
            return Symbol.UNSET;
        }
        Step last = steps.of(after);
        List<Integer> operands = last.operands();
        if (last.operation() == Operation.ADD_DOUBLES && operands.contains(before)) {
            return new Symbol(operands.get(1 - operands.indexOf(before)), Type.DOUBLE_TYPE);
        } else if (last.operation() == Operation.SUBTRACT_DOUBLES && operands.getFirst() == before) {
            return steps.add(Operation.NEGATE_DOUBLE, new Symbol(operands.getLast(), Type.DOUBLE_TYPE));
        } else if (last.operation() == Operation.SELECT_DOUBLE && !selected.containsKey(after)) {
            selected.put(
                    after,
                    steps.select(
                            new Symbol(operands.getFirst(), Type.BOOLEAN_TYPE),
                            termOf(operands.get(1), before, steps, selected),
                            termOf(operands.get(2), before, steps, selected)));
        }
        return selected.getOrDefault(after, Symbol.UNSET);
    }

    private SumLoop keepOnly(SortedSet<Integer> values, KernelSteps steps, int sum, List<AbstractInsnNode> bound) {
        List<Integer> order = List.copyOf(values);
        return new SumLoop(
                step.var,
                sum,
                bound,
                values.headSet(MOST_CAPTURES).stream().map(captures::get).toList(),
                values.tailSet(MOST_CAPTURES).stream()
                        .map(value -> steps.of(value).renumbered(order::indexOf))
                        .toList());
    }

    private static Map<Integer, Type> numbersIn(FrameNode frame) {
        Map<Integer, Type> numbers = new HashMap<>();
        int slot = 0;
        for (Object local : frame.local) {
            Type type = NUMBERS.get(local);
            if (type != null) {
                numbers.put(slot, type);
            }
            slot += type == null ? 1 : type.getSize();
        }
        return numbers;
    }

    private void noteVariable(AbstractInsnNode instruction, Map<Integer, Type> variables) {
        int slot = switch (instruction) {
            case IincInsnNode increment -> increment.var;
            case VarInsnNode access -> access.var;
            default -> step.var;
        };
        Type type = variables.get(slot);
        if (type != null && slot != step.var) {
            inputs.computeIfAbsent(
                    slot, _ -> capture(type, List.of(new VarInsnNode(type.getOpcode(Opcodes.ILOAD), slot))));
            if (instruction.getOpcode() >= Opcodes.ISTORE) {
                written.add(slot);
            }
        }
    }

    private Symbol input(int slot) {
        return inputs.getOrDefault(slot, Symbol.UNSET);
    }

    private Symbol capture(Type type, List<AbstractInsnNode> load) {
        captures.add(new Capture(type, load));
        return new Symbol(captures.size() - 1, type);
    }

    /** {@return whether this part of the bound can't throw, and gives the same in every turn} */
    private boolean isFixed(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        return switch (instruction) {
            case VarInsnNode load when opcode == Opcodes.ALOAD -> load.var == 0 && keepsThis();
            case VarInsnNode load -> opcode == Opcodes.ILOAD && load.var != step.var && !written.contains(load.var);
            case FieldInsnNode read -> isOwnNumber(read) || read.owner.equals(Substitutes.RUNTIME + "Opaque");
            default ->
                (opcode >= Opcodes.ICONST_M1 && opcode <= Opcodes.LDC)
                        || Set.of(Opcodes.IADD, Opcodes.ISUB, Opcodes.IMUL).contains(opcode);
        };
    }

    /** The loop's own class has the right to read only these, and needs no other class initialized for them. */
    private boolean isOwnNumber(FieldInsnNode read) {
        return read.owner.equals(method.owner().name)
                && NUMBERS.containsValue(Type.getType(read.desc))
                && method.owner().fields.stream()
                        .anyMatch(field -> field.name.equals(read.name) && field.desc.equals(read.desc));
    }

    private boolean keepsThis() {
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (instruction instanceof VarInsnNode store && store.getOpcode() >= Opcodes.ISTORE && store.var == 0) {
                return false;
            }
        }
        return !method.is(Opcodes.ACC_STATIC);
    }
}
