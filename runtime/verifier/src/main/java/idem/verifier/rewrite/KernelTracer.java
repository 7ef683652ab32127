package idem.verifier.rewrite;

import static idem.verifier.rewrite.Symbol.INT_ZERO;
import static idem.verifier.rewrite.Symbol.LANE;
import static idem.verifier.rewrite.Symbol.LONG_ZERO;
import static idem.verifier.rewrite.Symbol.THIS;
import static idem.verifier.rewrite.Symbol.UNSET;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.MalformedClassException;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.runtime.kernel.Operation;
import idem.verifier.runtime.kernel.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;

/** Runs a kernel and the methods that it calls on symbols, and so finds the one list of steps that every lane takes. */
final class KernelTracer extends Interpreter<Symbol> {
    /** Of calls and of ways through branches. */
    private static final int MOST_PATHS = 1000;

    private static final Set<String> CAPTURED_TYPES = Set.of("I", "J", "D", "[J", "[D");

    /** What a kernel can see around it. */
    interface Scope {
        /** {@return how many numbers are kept for captures} */
        int captures();

        /** {@return whether it may branch} Both ways are then run in every lane, so it must not be given an array. */
        boolean allowsBranches();

        /** {@return the capture that holds a static field, or a field of {@link Symbol#THIS}, or null if none can} */
        @Nullable
        Symbol capture(FieldInsnNode read);

        /** {@return the one method of the program that a call enters, if that is known} */
        @Nullable
        Method target(MethodInsnNode call);
    }

    private record Lambda(List<FieldNode> fields, Hierarchy hierarchy) implements Scope {
        @Override
        public int captures() {
            return fields.size();
        }

        @Override
        public boolean allowsBranches() {
            return false;
        }

        @Override
        public @Nullable Symbol capture(FieldInsnNode read) {
            int number = fields.stream().map(field -> field.name).toList().indexOf(read.name);
            return read.getOpcode() == Opcodes.GETFIELD ? new Symbol(number, Type.getType(read.desc)) : null;
        }

        @Override
        public @Nullable Method target(MethodInsnNode call) {
            Method called = hierarchy.resolve(call);
            return called != null && called.isProgram() && called.is(Opcodes.ACC_STATIC) ? called : null;
        }
    }

    private final Site start;
    private final Scope scope;
    private final KernelSteps steps;
    private final Deque<Method> running = new ArrayDeque<>();
    private int paths;

    /** Says why a kernel is refused. */
    static final class Unfit extends RuntimeException {
        final Site site;
        final String problem;
        final String advice;

        Unfit(Site site, String problem, String advice) {
            super(problem, null, false, false);
            this.site = site;
            this.problem = problem;
            this.advice = advice;
        }
    }

    KernelTracer(Site start, Scope scope) {
        super(Opcodes.ASM9);
        this.start = start;
        this.scope = scope;
        this.steps = new KernelSteps(scope.captures(), this::tooLong);
    }

    /** Traces the method of a lambda's class, or throws {@link Unfit}. */
    static List<Step> trace(Site forEach, Method kernel, Hierarchy hierarchy) {
        for (FieldNode capture : kernel.owner().fields) {
            if (!CAPTURED_TYPES.contains(capture.desc)) {
                throw new Unfit(
                        forEach,
                        "the kernel captures a " + Type.getType(capture.desc).getClassName(),
                        "copy what it needs into local variables of the types long[], double[], int, long and double.");
            }
        }
        var tracer = new KernelTracer(forEach, new Lambda(kernel.owner().fields, hierarchy));
        tracer.run(kernel, List.of(THIS, LANE));
        return tracer.steps.all();
    }

    KernelSteps steps() {
        return steps;
    }

    static Frame<Symbol> emptyFrame(Method method) {
        var frame = new Frame<Symbol>(method.node().maxLocals, method.node().maxStack);
        for (int slot = 0; slot < frame.getLocals(); slot++) {
            frame.setLocal(slot, UNSET);
        }
        return frame;
    }

    private Symbol run(Method method, List<? extends Symbol> arguments) {
        Frame<Symbol> frame = emptyFrame(method);
        int slot = 0;
        for (Symbol argument : arguments) {
            frame.setLocal(slot, argument);
            slot += argument.getSize();
        }
        InsnList code = method.node().instructions;
        if (code.size() == 0) {
            throw new Unfit(start, method + " has no code", "do the computation in Java.");
        }
        Symbol result = run(method, frame, code.getFirst(), null);
        return result == null ? UNSET : result;
    }

    /**
     * Runs a method's code on a frame, which it changes.
     *
     * @param end the instruction in front of which to stop, which no jump or return may pass, or null to run until the method returns
     * @return what the method returned, or null if it came to {@code end}
     */
    @Nullable
    Symbol run(Method method, Frame<Symbol> frame, AbstractInsnNode first, @Nullable AbstractInsnNode end) {
        if (running.contains(method)) {
            throw tooLong();
        }
        running.push(method);
        try {
            if (end == null && !method.node().tryCatchBlocks.isEmpty()) {
                throw branches(first, "a handler");
            }
            return follow(method.node().instructions, frame, first, end);
        } catch (AnalyzerException e) {
            throw new MalformedClassException(method.owner().name, "the code of " + method + " does not verify");
        } finally {
            running.pop();
        }
    }

    private @Nullable Symbol follow(
            InsnList code, Frame<Symbol> frame, AbstractInsnNode first, @Nullable AbstractInsnNode end)
            throws AnalyzerException {
        if (++paths > MOST_PATHS) {
            throw tooLong();
        }
        AbstractInsnNode at = first;
        while (!Objects.equals(at, end)) {
            int opcode = at.getOpcode();
            if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
                return opcode == Opcodes.RETURN ? UNSET : frame.pop();
            } else if (!(at instanceof JumpInsnNode jump)) {
                // The jump that follows a comparison takes its operands.
                if (opcode >= 0 && !(Branch.isComparison(at) && isTestOfOneInt(at.getNext()))) {
                    frame.execute(at, this);
                }
                at = at.getNext();
            } else if (!scope.allowsBranches()) {
                throw branches(jump, "a branch or a loop");
            } else if (code.indexOf(jump.label) < code.indexOf(jump)) {
                throw branches(jump, "a loop inside it");
            } else if (opcode == Opcodes.GOTO) {
                at = jump.label;
            } else {
                Branch branch = Branch.pop(jump, frame, steps);
                if (branch == null) {
                    throw branches(jump, "a test of something other than ints, longs and doubles");
                }
                AbstractInsnNode join = Branch.joinOf(jump, code);
                var jumped = new Frame<>(frame);
                Symbol ifJumped = follow(code, jumped, jump.label, join);
                Symbol otherwise = follow(code, frame, jump.getNext(), join);
                if (join == null) {
                    return branch.select(Objects.requireNonNull(ifJumped), Objects.requireNonNull(otherwise));
                }
                branch.merge(jumped, frame);
                at = join;
            }
        }
        return null;
    }

    private static boolean isTestOfOneInt(AbstractInsnNode instruction) {
        return instruction.getOpcode() >= Opcodes.IFEQ && instruction.getOpcode() <= Opcodes.IFLE;
    }

    @Override
    public Symbol newOperation(AbstractInsnNode instruction) {
        if (instruction instanceof FieldInsnNode read) {
            return read.owner.equals(Substitutes.RUNTIME + "Opaque")
                    ? (read.desc.equals("J") ? LONG_ZERO : INT_ZERO)
                    : capture(read);
        }
        int opcode = instruction.getOpcode();
        Object constant = switch (instruction) {
            case LdcInsnNode load -> load.cst;
            case IntInsnNode push -> push.operand;
            default -> {
                if (opcode >= Opcodes.ICONST_M1 && opcode <= Opcodes.ICONST_5) {
                    yield opcode - Opcodes.ICONST_0;
                } else if (opcode == Opcodes.LCONST_0 || opcode == Opcodes.LCONST_1) {
                    yield (long) opcode - Opcodes.LCONST_0;
                } else if (opcode == Opcodes.DCONST_0 || opcode == Opcodes.DCONST_1) {
                    yield (double) opcode - Opcodes.DCONST_0;
                }
                throw unknown(instruction);
            }
        };
        return switch (constant) {
            case Integer value -> steps.intConstant(value);
            case Long value -> steps.longConstant(value);
            case Double value -> steps.doubleConstant(value);
            default -> throw unknown(instruction);
        };
    }

    @Override
    public Symbol unaryOperation(AbstractInsnNode instruction, Symbol value) {
        if (value.equals(THIS) && instruction.getOpcode() == Opcodes.GETFIELD) {
            return capture((FieldInsnNode) instruction);
        }
        return apply(instruction, List.of(value));
    }

    @Override
    public Symbol binaryOperation(AbstractInsnNode instruction, Symbol first, Symbol second) {
        if ((second.equals(INT_ZERO) && instruction.getOpcode() == Opcodes.IADD)
                || (second.equals(LONG_ZERO) && instruction.getOpcode() == Opcodes.LADD)) {
            return first;
        } else if (first.type().getSort() == Type.ARRAY) {
            requireLane(instruction, second);
            return apply(instruction, List.of(first));
        }
        return apply(instruction, List.of(first, second));
    }

    @Override
    public Symbol ternaryOperation(AbstractInsnNode instruction, Symbol array, Symbol index, Symbol value) {
        requireLane(instruction, index);
        return apply(instruction, List.of(array, value));
    }

    @Override
    public Symbol naryOperation(AbstractInsnNode instruction, List<? extends Symbol> values) {
        Method called = instruction instanceof MethodInsnNode call ? scope.target(call) : null;
        return called != null
                        && (called.is(Opcodes.ACC_STATIC) || values.getFirst().equals(THIS))
                ? run(called, values)
                : apply(instruction, values);
    }

    @Override
    public Symbol newValue(@Nullable Type type) {
        return UNSET;
    }

    @Override
    public Symbol copyOperation(AbstractInsnNode instruction, Symbol value) {
        return value;
    }

    @Override
    public void returnOperation(AbstractInsnNode instruction, Symbol value, Symbol expected) {}

    @Override
    public Symbol merge(Symbol first, Symbol second) {
        throw new IllegalStateException("a kernel has only one path");
    }

    /** The types are checked here, since the JVM does not verify the vector loop. */
    private Symbol apply(AbstractInsnNode instruction, List<? extends Symbol> operands) {
        Symbol ofInts = new IntSteps(steps).apply(instruction, operands);
        if (ofInts != null) {
            return ofInts;
        }
        List<Type> types = operands.stream().map(Symbol::type).toList();
        Operation operation = Stream.of(Operation.values())
                .filter(known ->
                        known.matches(instruction) && List.of(known.operands()).equals(types))
                .filter(_ -> operands.stream().allMatch(operand -> operand.number() >= 0 && !operand.isWidened()))
                .findFirst()
                .orElseThrow(() -> unknown(instruction));
        return steps.add(operation, operands.toArray(Symbol[]::new));
    }

    private Symbol capture(FieldInsnNode read) {
        Symbol capture = scope.capture(read);
        if (capture == null) {
            throw unknown(read);
        }
        return capture;
    }

    private void requireLane(AbstractInsnNode instruction, Symbol index) {
        if (!index.equals(LANE)) {
            throw unfit(
                    instruction,
                    "a kernel indexes an array by something other than its lane",
                    "give each lane an element of its own, and combine lanes in an ordinary loop afterwards.");
        }
    }

    private Unfit branches(AbstractInsnNode instruction, String what) {
        return unfit(
                instruction,
                "a kernel has " + what,
                "use Math.min and Math.max, and put loops around the call of Lanes.forEach.");
    }

    private Unfit unknown(AbstractInsnNode instruction) {
        String what = switch (instruction) {
            case MethodInsnNode call -> Method.shortName(call.owner) + "." + call.name;
            case FieldInsnNode field -> "the field " + Method.shortName(field.owner) + "." + field.name;
            default -> describe(instruction.getOpcode());
        };
        return unfit(
                instruction,
                "a kernel uses " + what + ", which has no exact and fast form in vectors",
                "keep to the arithmetic that Lanes.forEach lists, and do the rest outside it.");
    }

    private static String describe(int opcode) {
        return switch (opcode) {
            case Opcodes.IDIV, Opcodes.LDIV, Opcodes.IREM, Opcodes.LREM -> "a division of integers";
            case Opcodes.ISHL, Opcodes.ISHR, Opcodes.IUSHR, Opcodes.LSHL, Opcodes.LSHR, Opcodes.LUSHR ->
                "a shift by a computed count";
            case Opcodes.D2I, Opcodes.D2L -> "a cast from double to an integer";
            case Opcodes.TABLESWITCH, Opcodes.LOOKUPSWITCH -> "a switch";
            case Opcodes.I2F, Opcodes.L2F, Opcodes.D2F, Opcodes.F2D -> "a float";
            default -> "an operation";
        };
    }

    private Unfit tooLong() {
        return new Unfit(
                start,
                "the kernel is recursive, or has more than " + KernelSteps.MOST + " operations and constants",
                "split it into several, which pass their values in arrays.");
    }

    private Unfit unfit(AbstractInsnNode instruction, String problem, String advice) {
        return new Unfit(new Site(running.getFirst(), instruction), problem, advice);
    }
}
