package idem.verifier.vectorizer.driver;

import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.getMethodDescriptor;
import static org.objectweb.asm.Type.getType;

import idem.verifier.runtime.StaticField;
import idem.verifier.runtime.kernel.Workspace;
import idem.verifier.vectorizer.ir.Induction;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Layout;
import idem.verifier.vectorizer.plan.LoopPlan;
import idem.verifier.vectorizer.plan.Meter;
import idem.verifier.vectorizer.plan.Stage;
import idem.verifier.vectorizer.x86.ElementwiseLoop;
import idem.verifier.vectorizer.x86.OrderedSum;
import idem.verifier.vectorizer.x86.VectorLoop;
import idem.verifier.vectorizer.x86.Width;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Writes {@code int run(Workspace workspace, the loop's local variables...)}:
 *
 * <pre>
 * compute the invariants, and return 0 if one of them stops the loop or is unfit for use, or the limits are too low;
 * do { run each stage for a block; commit the iterations that all of them ran; } while (none stopped, and more are allowed);
 * write back the fields, put the local variables and the counts of work into the words, and return the number of iterations;
 * </pre>
 *
 * The number is negated if the kernel has returned only so that the loop can poll.
 */
public final class KernelWriter {
    /** In the units of {@link LoopPlan#cost}, this is up to a millisecond of the scalar loop. */
    private static final double WORK_BETWEEN_POLLS = 1 << 23;

    /** A block is a multiple of this, which fills all the vectors that are interleaved. */
    private static final int SHORTEST_BLOCK = 32;

    /** The method, and how many words it must be given. */
    public record Compiled(MethodHandle code, int words) {}

    private final LoopPlan plan;
    private final LoopBody body;
    private final List<Meter> meters;
    private final Width width;
    private final Layout layout;
    private final KernelClass owner;
    private final GeneratorAdapter code;
    private final ScalarCode values;

    /** Local variables: the iterations that are allowed, those committed, and the block's length as planned and as run. */
    private final int allowed;

    private final int taken;
    private final int planned;
    private final int count;

    /** The block's length as the first stage ran it, and the sums of what the {@link Meter}s count. */
    private final int begun;

    private final int spent;
    private final int replaced;

    private KernelWriter(LoopPlan plan, Width width, ClassLoader program) {
        this.plan = plan;
        this.body = plan.body();
        this.width = width;
        meters = plan.meters(width.lanes());
        layout = new Layout(body);
        owner = new KernelClass(descriptorOf(body), program);
        code = owner.code;
        int words = code.newLocal(getType(long[].class));
        loadFromWorkspace("words", long[].class);
        code.storeLocal(words);
        values = new ScalarCode(owner, words);
        allowed = code.newLocal(INT_TYPE);
        taken = code.newLocal(INT_TYPE);
        planned = code.newLocal(INT_TYPE);
        count = code.newLocal(INT_TYPE);
        begun = code.newLocal(INT_TYPE);
        spent = code.newLocal(LONG_TYPE);
        replaced = code.newLocal(LONG_TYPE);
    }

    public static String descriptorOf(LoopBody body) {
        return body.arguments().stream()
                .map(local -> KernelClass.erased(local.variableType()).getDescriptor())
                .collect(Collectors.joining("", "(" + Workspace.class.descriptorString(), ")I"));
    }

    public static Compiled compile(LoopPlan plan, Width width, ClassLoader program) {
        var writer = new KernelWriter(plan, width, program);
        writer.write();
        return new Compiled(writer.owner.define(), writer.layout.size());
    }

    private void write() {
        Label declined = code.newLabel();
        computeInvariants(declined);
        requireArrays(declined);
        for (Node variable : variables()) {
            values.load(homeOf(variable));
            values.store(variable);
        }
        computeAllowed(declined);
        writeBlocks();
        writeBack();
        report(Layout.SPENT, () -> code.loadLocal(spent));
        report(Layout.REPLACED, () -> code.loadLocal(replaced));
        report(Layout.CUT, () -> {
            code.loadLocal(begun);
            code.loadLocal(count);
            code.visitInsn(Opcodes.ISUB);
            code.visitInsn(Opcodes.I2L);
        });
        returnTaken();
        code.mark(declined);
        report(Layout.SPENT, () -> code.push((long) LoopPlan.CALL));
        report(Layout.REPLACED, () -> code.push(0L));
        report(Layout.CUT, () -> code.push(0L));
        code.push(0);
        code.returnValue();
    }

    private void computeInvariants(Label declined) {
        List<Node> arguments = body.arguments();
        for (Node node : body.where(Node::isInvariant)) {
            switch (node.operation()) {
                case LOCAL -> {
                    code.loadArg(1 + arguments.indexOf(node));
                    values.widen(node.variableType());
                    values.store(node);
                }
                case STOP -> values.jumpIf(true, node.operand(0), declined);
                case OWN_STATIC -> {
                    requireCopy(node, declined);
                    values.compute(node);
                }
                case LIMIT, HOISTED -> {}
                default -> values.compute(node);
            }
        }
    }

    /** Only the loop knows whether it uses a field, and a spot check compares which copies an object has. */
    private void requireCopy(Node read, Label declined) {
        values.load(read.operand(1));
        code.checkCast(getType(StaticField.class));
        owner.invokeStatic(
                StaticField.class, "isYetToCopy", getMethodDescriptor(Type.BOOLEAN_TYPE, getType(StaticField.class)));
        code.ifZCmp(GeneratorAdapter.NE, declined);
    }

    /**
     * Native code is handed its arrays whether or not any lane uses them. No stop need cover them, since the program may test
     * them itself, and an array may have become invariant only through what the canonical form assumes.
     */
    private void requireArrays(Label declined) {
        plan.stages().stream()
                .filter(Stage::isVector)
                .forEach(stage -> stage.arrays().forEach((array, type) -> {
                    values.load(array);
                    code.instanceOf(type);
                    code.ifZCmp(GeneratorAdapter.EQ, declined);
                }));
    }

    private void computeAllowed(Label declined) {
        ScalarCode first = values.nested();
        List<Node> limits = body.where(node -> node.is(Operation.LIMIT));
        limits.forEach(limit -> first.compute(limit.operand(0)));
        code.push((long) mostIterations());
        for (Node limit : limits) {
            first.load(limit.operand(0));
            owner.invokeStatic(Math.class, "min", "(JJ)J");
        }
        code.push(0L);
        owner.invokeStatic(Math.class, "max", "(JJ)J");
        code.visitInsn(Opcodes.L2I);
        code.dup();
        code.storeLocal(allowed);
        code.push(plan.fewestIterations());
        code.ifICmp(GeneratorAdapter.LT, declined);
    }

    private void writeBlocks() {
        code.push(0);
        code.storeLocal(taken);
        code.push((long) LoopPlan.CALL + LoopPlan.hoistedWork(body));
        code.storeLocal(spent);
        code.push(0L);
        code.storeLocal(replaced);

        Label block = code.mark();
        planBlock();
        meters.forEach(this::runStage);
        commit();
        meters.forEach(this::countReplaced);
        Label end = code.newLabel();
        jumpIfLess(count, planned, end);
        jumpIfTankIsSpent(end);
        jumpIfLess(taken, allowed, block);
        code.mark(end);
    }

    private void runStage(Meter meter) {
        if (meter.stage().isVector()) {
            callVectors(meter);
        } else {
            new ScalarStage(meter, layout, values).write(count, meter.equals(meters.getLast()));
        }
        addTo(spent, () -> {
            code.push((long) Layout.FULL_TANK + (meter.stage().isVector() ? LoopPlan.CALL : 0));
            loadWord(Layout.FUEL);
            code.visitInsn(Opcodes.LSUB);
        });
        if (meter.equals(meters.getFirst())) {
            code.loadLocal(count);
            code.storeLocal(begun);
        }
    }

    /** Only the iterations that were committed count, however many the stage has run. */
    private void countReplaced(Meter meter) {
        addTo(replaced, () -> {
            loadCount();
            code.push((long) meter.ofIteration().replaced()
                    + (meter.equals(meters.getFirst()) ? LoopPlan.hoistedWork(body) : 0));
            code.visitInsn(Opcodes.LMUL);
        });
        if (meter.varies()) {
            int lanes = meter.stage().isVector() ? width.lanes() : 1;
            code.loadLocal(replaced);
            values.loadWords();
            code.loadLocal(count);
            code.push(layout.workColumn(meter) - lanes);
            code.visitInsn(Opcodes.IADD);
            code.push(lanes);
            owner.invokeStatic(Subroutines.class, "addLongs", "(J[JII)J");
            code.storeLocal(replaced);
        }
    }

    /** A later stage may discard the rest of a block, so blocks grow with the iterations that have not been discarded. */
    private void planBlock() {
        Meter first = meters.getFirst();
        if (meters.size() == 1) {
            code.push(
                    first.varies()
                                    || (!first.isPacked()
                                            && !first.stage().outputs().isEmpty())
                            ? Layout.BLOCK
                            : mostIterations());
        } else {
            code.loadLocal(taken);
            code.push(2);
            code.visitInsn(Opcodes.IDIV);
            loadWord(Layout.FIRST_BLOCK);
            code.visitInsn(Opcodes.L2I);
            owner.invokeStatic(Math.class, "max", "(II)I");
            code.push(-SHORTEST_BLOCK);
            code.visitInsn(Opcodes.IAND);
            code.push(SHORTEST_BLOCK);
            owner.invokeStatic(Math.class, "max", "(II)I");
            code.push(Layout.BLOCK);
            owner.invokeStatic(Math.class, "min", "(II)I");
        }
        code.loadLocal(allowed);
        code.loadLocal(taken);
        code.visitInsn(Opcodes.ISUB);
        owner.invokeStatic(Math.class, "min", "(II)I");
        code.dup();
        code.storeLocal(planned);
        code.storeLocal(count);
    }

    private void callVectors(Meter meter) {
        Stage stage = meter.stage();
        ScalarCode first = values.nested();
        for (Node parameter : stage.parameters()) {
            first.compute(parameter);
            first.writeWord(() -> code.push(layout.parameter(parameter)), parameter);
        }
        MethodHandle function = ElementwiseLoop.suits(meter)
                ? ElementwiseLoop.compile(meter, layout, width)
                : VectorLoop.compile(meter, layout, width);
        owner.invoke(function, () -> {
            loadFromWorkspace("segment", MemorySegment.class);
            loadCount();
            stage.arrays().forEach((array, type) -> {
                values.load(array);
                toSegment(type);
            });
        });
        code.visitInsn(Opcodes.L2I);
        code.storeLocal(count);
    }

    private void loadFromWorkspace(String getter, Class<?> type) {
        code.loadArg(0);
        code.visitMethodInsn(
                Opcodes.INVOKEVIRTUAL,
                Type.getInternalName(Workspace.class),
                getter,
                "()" + type.descriptorString(),
                false);
    }

    private void toSegment(Type array) {
        code.checkCast(array);
        owner.invokeStatic(MemorySegment.class, "ofArray", getMethodDescriptor(getType(MemorySegment.class), array));
    }

    /** Moves each variable past the iterations that every stage has run. */
    private void commit() {
        for (Stage stage : plan.stages().subList(0, plan.stages().size() - 1)) {
            for (Node recurrence : stage.where(Node::isRecurrence)) {
                values.readWord(
                        () -> {
                            code.loadLocal(count);
                            code.push(layout.column(recurrence));
                            code.visitInsn(Opcodes.IADD);
                        },
                        recurrence);
            }
        }
        body.where(Node::isInduction).forEach(this::advance);
        body.where(node -> node.is(Operation.SUM)).forEach(this::addColumn);
        code.loadLocal(taken);
        code.loadLocal(count);
        code.visitInsn(Opcodes.IADD);
        code.storeLocal(taken);
    }

    private void advance(Node variable) {
        Induction induction = Objects.requireNonNull(Induction.of(variable));
        values.load(variable);
        if (variable.stride() != null) {
            values.load(induction.addend());
            loadCount();
            code.visitInsn(Opcodes.LMUL);
            code.visitInsn(Opcodes.LADD);
        } else {
            code.push(induction.factor());
            values.load(induction.addend());
            code.push(induction.mask());
            code.loadLocal(count);
            owner.invokeStatic(Induction.class, "advance", "(JJJJI)J");
        }
        values.storeInduction(variable);
    }

    private void addColumn(Node sum) {
        values.load(sum);
        values.loadWords();
        code.push(layout.column(sum));
        if (meters.getLast().isPacked() && meters.getLast().stage().outputs().contains(sum)) {
            code.push(width.lanes());
        } else {
            code.loadLocal(count);
        }
        switch (homeOf(sum).variableType().getSort()) {
            case Type.INT -> owner.invokeStatic(Subroutines.class, "addInts", "(J[JII)J");
            case Type.LONG -> owner.invokeStatic(Subroutines.class, "addLongs", "(J[JII)J");
            case Type.FLOAT -> owner.invokeStatic(Subroutines.class, "addFloats", "(D[JII)D");
            default -> {
                code.push(layout.parameter(sum));
                loadFromWorkspace("segment", MemorySegment.class);
                owner.pushConstant(
                        OrderedSum.compile(layout.parameter(sum), layout.column(sum), layout, width),
                        MethodHandle.class);
                owner.invokeStatic(
                        Subroutines.class,
                        "addDoubles",
                        "(D[JIIILjava/lang/foreign/MemorySegment;Ljava/lang/invoke/MethodHandle;)D");
            }
        }
        values.store(sum);
    }

    private void writeBack() {
        List<Node> results = body.results();
        for (Node variable : variables()) {
            Node home = homeOf(variable);
            if (home.is(Operation.LOCAL)) {
                values.writeWord(() -> code.push(Layout.FIRST_RESULT + results.indexOf(home)), variable);
            } else {
                values.setField(home, variable);
            }
        }
    }

    private void returnTaken() {
        Label ended = code.newLabel();
        Label hasMore = code.newLabel();
        code.loadLocal(taken);
        code.dup();
        code.push(mostIterations());
        code.ifICmp(GeneratorAdapter.GE, hasMore);
        jumpIfTankIsSpent(hasMore);
        code.goTo(ended);
        code.mark(hasMore);
        code.visitInsn(Opcodes.INEG);
        code.mark(ended);
        code.returnValue();
    }

    private int mostIterations() {
        return Layout.BLOCK * Math.max(1, (int) (WORK_BETWEEN_POLLS / plan.cost() / Layout.BLOCK));
    }

    private List<Node> variables() {
        return body.where(node -> node.isCarried() || node.is(Operation.SUM));
    }

    /** {@return the local variable or the field in which the program keeps a variable} */
    private static Node homeOf(Node variable) {
        return variable.isCarried() ? variable.first() : variable.operand(0);
    }

    private void jumpIfTankIsSpent(Label target) {
        code.loadLocal(spent);
        code.push((long) Layout.FULL_TANK);
        code.ifCmp(LONG_TYPE, GeneratorAdapter.GT, target);
    }

    private void loadWord(int word) {
        values.loadWords();
        code.push(word);
        code.arrayLoad(LONG_TYPE);
    }

    private void report(int word, Runnable value) {
        values.loadWords();
        code.push(word);
        value.run();
        code.arrayStore(LONG_TYPE);
    }

    private void addTo(int local, Runnable term) {
        code.loadLocal(local);
        term.run();
        code.visitInsn(Opcodes.LADD);
        code.storeLocal(local);
    }

    private void loadCount() {
        code.loadLocal(count);
        code.visitInsn(Opcodes.I2L);
    }

    private void jumpIfLess(int local, int other, Label target) {
        code.loadLocal(local);
        code.loadLocal(other);
        code.ifICmp(GeneratorAdapter.LT, target);
    }
}
