package idem.verifier.vectorizer.driver;

import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;

import idem.verifier.vectorizer.ir.Induction;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Layout;
import idem.verifier.vectorizer.plan.Meter;
import idem.verifier.vectorizer.plan.Meter.Rate;
import idem.verifier.vectorizer.plan.Meter.Share;
import idem.verifier.vectorizer.plan.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.GeneratorAdapter;

/** Writes the loop that runs a scalar stage for one block. */
final class ScalarStage {
    private final Meter meter;
    private final Stage stage;
    private final Layout layout;
    private final ScalarCode values;
    private final GeneratorAdapter code;
    private final int iteration;
    private final int fuel;
    private final int replaced;
    private final Label done;

    /** @param around knows the invariants, and the carried variables as the block begins */
    ScalarStage(Meter meter, Layout layout, ScalarCode around) {
        this.meter = meter;
        this.stage = meter.stage();
        this.layout = layout;
        this.values = around.nested();
        this.code = around.code;
        iteration = code.newLocal(INT_TYPE);
        fuel = code.newLocal(INT_TYPE);
        replaced = code.newLocal(INT_TYPE);
        done = code.newLabel();
    }

    /**
     * @param count the local variable that holds the block's length, which a stop reduces
     * @param isLast if not, each recurrence keeps all its values in its column, since a later stage may cut the block short
     */
    void write(int count, boolean isLast) {
        List<Node> inductions = stage.where(Node::isInduction);
        List<Node> kept = isLast ? List.of() : stage.where(Node::isRecurrence);
        for (Node induction : inductions) {
            values.load(induction);
            values.shadow(induction);
        }
        code.push(0);
        code.storeLocal(iteration);
        code.push(Layout.FULL_TANK);
        code.storeLocal(fuel);
        code.push(0);
        code.storeLocal(replaced);
        Label head = code.mark();
        if (meter.varies()) {
            writeReplaced();
        }
        code.loadLocal(iteration);
        code.loadLocal(count);
        code.ifICmp(GeneratorAdapter.GE, done);

        stage.inputs().forEach(input -> values.readWord(() -> pushPlaceIn(input), input));
        stage.where(node -> node.depth() == 1).forEach(this::compute);
        countBranches(meter.ofIteration());
        stage.where(node -> stage.outputs().contains(node) || kept.contains(node))
                .forEach(this::writeColumn);
        stage.where(Node::isStore).forEach(this::store);
        advance(stage.where(Node::isRecurrence));
        inductions.forEach(this::step);
        code.iinc(iteration, 1);
        code.goTo(head);

        code.mark(done);
        kept.forEach(this::writeColumn);
        code.loadLocal(iteration);
        code.storeLocal(count);
        writeFuel();
    }

    private void writeReplaced() {
        values.loadWords();
        code.loadLocal(iteration);
        code.push(layout.workColumn(meter) - 1);
        code.visitInsn(Opcodes.IADD);
        code.loadLocal(replaced);
        code.visitInsn(Opcodes.I2L);
        code.arrayStore(LONG_TYPE);
    }

    /** The local variable has paid only for the inner loops. */
    private void writeFuel() {
        values.loadWords();
        code.push(Layout.FUEL);
        code.loadLocal(fuel);
        code.loadLocal(iteration);
        code.push(meter.ofIteration().spent());
        code.visitInsn(Opcodes.IMUL);
        code.visitInsn(Opcodes.ISUB);
        code.visitInsn(Opcodes.I2L);
        code.arrayStore(LONG_TYPE);
    }

    private void countBranches(Rate rate) {
        for (Share share : rate.branches()) {
            Label skip = code.newLabel();
            share.conditions().forEach(condition -> values.jumpIf(!condition.holds(), condition.test(), skip));
            code.iinc(replaced, share.work());
            code.mark(skip);
        }
    }

    private void step(Node variable) {
        Induction induction = Objects.requireNonNull(Induction.of(variable));
        values.load(variable);
        code.push(induction.factor());
        code.visitInsn(Opcodes.LMUL);
        values.load(induction.addend());
        code.visitInsn(Opcodes.LADD);
        code.push(induction.mask());
        code.visitInsn(Opcodes.LAND);
        values.storeInduction(variable);
    }

    private void compute(Node node) {
        switch (node.operation()) {
            case STOP -> values.jumpIf(true, node.operand(0), done);
            case RESULT -> {
                if (!values.knows(node.loop())) {
                    writeLoop(node.loop());
                }
                values.load(node.operand(0));
                values.store(node);
            }
            case SUM, STORE, STORE_NEXT, STORE_FIELD -> {}
            default -> values.compute(node);
        }
    }

    private void writeLoop(Node loop) {
        List<Node> variables = new ArrayList<>(stage.phisOf(loop));
        variables.add(loop);
        for (Node variable : variables) {
            values.load(variable.first());
            values.store(variable);
        }
        Label end = code.newLabel();
        values.jumpIf(false, loop, end);
        Label head = loop.is(Operation.REPEAT) ? countDown(loop.next(), end) : code.mark();
        stage.bodyOf(loop).forEach(this::compute);
        Rate rate = meter.ofTurn(loop);
        code.iinc(fuel, -rate.spent());
        code.iinc(replaced, rate.replaced());
        countBranches(rate);
        advance(loop.is(Operation.REPEAT) ? stage.phisOf(loop) : variables);
        values.jumpIf(false, loop, end);
        code.loadLocal(fuel);
        code.ifZCmp(GeneratorAdapter.LT, done);
        code.goTo(head);
        code.mark(end);
    }

    /** {@return the head of a loop that goes on to {@code end} once it has been passed {@code count} times} */
    private Label countDown(Node count, Label end) {
        int left = code.newLocal(LONG_TYPE);
        values.load(count);
        code.storeLocal(left);
        Label head = code.mark();
        code.loadLocal(left);
        code.push(1L);
        code.visitInsn(Opcodes.LSUB);
        code.dup2();
        code.storeLocal(left);
        code.push(0L);
        code.ifCmp(LONG_TYPE, GeneratorAdapter.LT, end);
        return head;
    }

    /** One variable's next value may be another's present one, so all are read before any is set. */
    private void advance(List<Node> variables) {
        variables.forEach(variable -> values.load(variable.next()));
        variables.reversed().forEach(values::store);
    }

    private void store(Node store) {
        Label skip = code.newLabel();
        values.jumpIf(false, store.operand(3), skip);
        if (store.is(Operation.STORE_FIELD)) {
            values.setField(store, store.operand(2));
        } else {
            values.loadElement(store);
            values.load(store.operand(2));
            code.cast(ScalarCode.typeOf(store.operand(2)), store.elementType());
            code.arrayStore(store.elementType());
        }
        code.mark(skip);
    }

    private void writeColumn(Node node) {
        values.writeWord(() -> pushPlaceIn(node), node.is(Operation.SUM) ? node.operand(1) : node);
    }

    private void pushPlaceIn(Node column) {
        code.loadLocal(iteration);
        code.push(layout.column(column));
        code.visitInsn(Opcodes.IADD);
    }
}
