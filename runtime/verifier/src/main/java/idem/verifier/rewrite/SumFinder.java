package idem.verifier.rewrite;

import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.rewrite.KernelTracer.Symbol;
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
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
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
    private static final Map<Integer, Type> TYPE_OF_LOAD =
            Map.of(Opcodes.ILOAD, Type.INT_TYPE, Opcodes.LLOAD, Type.LONG_TYPE, Opcodes.DLOAD, Type.DOUBLE_TYPE);

    private final Method method;
    private final JumpInsnNode back;
    private final IincInsnNode step;
    private final Function<MethodInsnNode, @Nullable Method> targets;
    private final List<Capture> captures = new ArrayList<>();
    private final Map<String, Symbol> fields = new HashMap<>();

    /** The slots that a turn writes, with both of a long or a double. */
    private final Set<Integer> written = new HashSet<>();

    /** The variables that a turn reads before it writes them, by slot. */
    private final SortedMap<Integer, Symbol> inputs = new TreeMap<>();

    SumFinder(Method method, JumpInsnNode back, Function<MethodInsnNode, @Nullable Method> targets) {
        this.method = method;
        this.back = back;
        this.step = (IincInsnNode) back.getPrevious();
        this.targets = targets;
    }

    LoopVerdict judge() {
        List<AbstractInsnNode> bound = new ArrayList<>();
        AbstractInsnNode test = back.label;
        for (; !(test instanceof JumpInsnNode); test = test.getNext()) {
            if (test.getOpcode() >= 0 && test.getOpcode() != Opcodes.SWAP) {
                bound.add(test);
            }
        }
        // That was the counter. A test that lets it reach the bound only leaves one more turn to the loop.
        bound.removeFirst();
        for (AbstractInsnNode at = test; !at.equals(step); at = at.getNext()) {
            int opcode = at.getOpcode();
            if ((opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)
                    || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE)) {
                return new Scalar("it uses an array");
            }
            noteVariable(at);
        }
        List<Integer> carried =
                inputs.keySet().stream().filter(written::contains).toList();
        if (carried.size() != 1 || !input(carried.getFirst()).type().equals(Type.DOUBLE_TYPE)) {
            return new Scalar(
                    carried.size() > 1
                            ? "it carries more than one variable from turn to turn"
                            : "it does not add to a local variable of type double");
        } else if (captures.size() > MOST_CAPTURES) {
            return new Scalar("it reads more than " + MOST_CAPTURES + " variables");
        } else if (!bound.stream().allMatch(this::isFixed)) {
            return new Scalar("its bound is not made of variables and fields that stay the same");
        }
        try {
            return trace(test, carried.getFirst(), bound);
        } catch (KernelTracer.Unfit unfit) {
            return new Scalar(unfit.problem.replaceFirst("^(a|the) kernel", "it") + " (" + unfit.site.location() + ")");
        }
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

    private LoopVerdict trace(AbstractInsnNode test, int sum, List<AbstractInsnNode> bound) {
        Frame<Symbol> frame = KernelTracer.emptyFrame(method);
        inputs.forEach(frame::setLocal);
        frame.setLocal(step.var, KernelTracer.LANE);
        if (keepsThis()) {
            frame.setLocal(0, KernelTracer.THIS);
        }
        var tracer = new KernelTracer(new Site(method, test), this);
        if (tracer.run(method, frame, test.getNext(), step) != null) {
            return new Scalar("it returns");
        }
        List<Step> steps = tracer.steps();
        int before = input(sum).number();
        int after = frame.getLocal(sum).number() - MOST_CAPTURES;
        if (after < 0
                || steps.get(after).operation() != Operation.ADD_DOUBLES
                || !steps.get(after).operands().contains(before)) {
            return new Scalar("its last change to the variable that it carries is not to add one term");
        }
        List<Integer> added = steps.get(after).operands();
        SortedSet<Integer> needed = neededFor(added.getFirst() == before ? added.getLast() : added.getFirst(), steps);
        if (needed.contains(before)) {
            return new Scalar("its term depends on the sum so far");
        }
        SumLoop loop = keepOnly(needed, steps, sum, bound);
        return loop.steps().stream().anyMatch(kept -> kept.operation() == Operation.LANE)
                ? loop
                : new Scalar("its term does not depend on its counter");
    }

    private static SortedSet<Integer> neededFor(int term, List<Step> steps) {
        SortedSet<Integer> needed = new TreeSet<>(Set.of(term));
        for (int value = term; value >= MOST_CAPTURES; value--) {
            if (needed.contains(value)) {
                needed.addAll(steps.get(value - MOST_CAPTURES).operands());
            }
        }
        return needed;
    }

    private SumLoop keepOnly(SortedSet<Integer> values, List<Step> steps, int sum, List<AbstractInsnNode> bound) {
        List<Integer> order = List.copyOf(values);
        return new SumLoop(
                step.var,
                sum,
                bound,
                values.headSet(MOST_CAPTURES).stream().map(captures::get).toList(),
                values.tailSet(MOST_CAPTURES).stream()
                        .map(value -> steps.get(value - MOST_CAPTURES).renumbered(order::indexOf))
                        .toList());
    }

    private void noteVariable(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        if (instruction instanceof IincInsnNode increment) {
            noteRead(new VarInsnNode(Opcodes.ILOAD, increment.var));
            written.add(increment.var);
        } else if (instruction instanceof VarInsnNode store && opcode >= Opcodes.ISTORE) {
            written.add(store.var);
            if (opcode == Opcodes.LSTORE || opcode == Opcodes.DSTORE) {
                written.add(store.var + 1);
            }
        } else if (instruction instanceof VarInsnNode load) {
            noteRead(load);
        }
    }

    private void noteRead(VarInsnNode load) {
        Type type = TYPE_OF_LOAD.get(load.getOpcode());
        if (type != null && load.var != step.var && !written.contains(load.var)) {
            inputs.computeIfAbsent(load.var, _ -> capture(type, List.of(load)));
        }
    }

    private Symbol input(int slot) {
        return inputs.getOrDefault(slot, KernelTracer.UNSET);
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
                && TYPE_OF_LOAD.containsValue(Type.getType(read.desc))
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
