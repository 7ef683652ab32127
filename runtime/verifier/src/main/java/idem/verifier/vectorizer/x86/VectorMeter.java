package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.RAX;
import static idem.verifier.vectorizer.x86.Opcode.VPADDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VPANDN;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Branches.Condition;
import idem.verifier.vectorizer.plan.Meter;
import idem.verifier.vectorizer.plan.Meter.Rate;
import idem.verifier.vectorizer.plan.Meter.Share;
import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Writes the code with which a {@link VectorBody} takes its fuel, and counts for each lane the work that it replaces. */
final class VectorMeter {
    /** One vector alone leaves the processor waiting, and takes about as long as this many interleaved. */
    private static final int FEWEST_CHARGED = 2;

    private final VectorLoop function;
    private final Meter meter;
    private final Routine code;
    private final int vectors;
    private final Function<Node, List<Vector>> values;

    /** For each vector, what its lanes have replaced so far in inner loops. */
    private final List<Memory> inLoops;

    VectorMeter(VectorLoop function, int vectors, Function<Node, List<Vector>> values) {
        this.function = function;
        this.meter = function.meter();
        this.code = function.code();
        this.vectors = vectors;
        this.values = values;
        inLoops = function.stage().where(Node::isLoop).isEmpty()
                ? List.of()
                : Stream.generate(code::newSlot).limit(vectors).toList();
    }

    void beginIteration() {
        spend(meter.ofIteration());
        inLoops.forEach(slot -> code.write(slot, code.constant(0)));
    }

    void endIteration() {
        if (!meter.varies()) {
            return;
        }
        List<Share> branches = meter.ofIteration().branches();
        Vector total = code.read(column(-1));
        for (int vector = 0; vector < vectors; vector++) {
            total = plus(total, branches, vector);
            if (!inLoops.isEmpty()) {
                total = code.binary(VPADDQ, total, code.read(inLoops.get(vector)));
            }
            code.write(column(vector), total);
        }
    }

    /** A counted loop pays for all its turns at once, which keeps them free of counting unless they have long branches. */
    void beginCounted(Node loop, Memory turns, List<Vector> entered) {
        Rate rate = meter.ofTurn(loop);
        function.spendAhead(turns, rate.spent() * vectors);
        Memory product = code.newSlot();
        code.scalar(() -> {
            code.assembler.multiply(RAX, turns, rate.replaced());
            code.assembler.general(General.STORE, RAX, product);
        });
        Vector replaced = code.read(product.broadcast());
        for (int vector = 0; vector < vectors; vector++) {
            add(vector, replaced, entered.get(vector));
        }
    }

    /** Counts a turn that has just been computed, as far as {@link #beginCounted} has not. */
    void endTurn(Node loop) {
        boolean isCounted = loop.is(Operation.REPEAT);
        Rate rate = meter.ofTurn(loop);
        if (!isCounted) {
            spend(rate);
        } else if (rate.branches().isEmpty()) {
            return;
        }
        for (int vector = 0; vector < vectors; vector++) {
            Vector replaced = plus(code.constant(isCounted ? 0 : rate.replaced()), rate.branches(), vector);
            add(vector, replaced, values.apply(loop).get(vector));
        }
    }

    private void spend(Rate rate) {
        int fuel = rate.spent() * Math.max(vectors, FEWEST_CHARGED);
        code.scalar(() -> code.assembler.immediate(General.SUB, new Register(VectorLoop.FUEL), fuel));
    }

    private void add(int vector, Vector work, Vector lanes) {
        Memory slot = inLoops.get(vector);
        code.write(slot, code.binary(VPADDQ, code.binary(VPAND, lanes, work), code.read(slot)));
    }

    private Vector plus(Vector start, List<Share> shares, int vector) {
        Vector sum = start;
        for (Share share : shares) {
            Vector work = code.constant(share.work());
            for (Condition condition : share.conditions()) {
                Vector lanes = values.apply(condition.test()).get(vector);
                work = code.binary(condition.holds() ? VPAND : VPANDN, lanes, work);
            }
            sum = code.binary(VPADDQ, sum, work);
        }
        return sum;
    }

    private Memory column(int vector) {
        return Routine.word(function.layout().workColumn(meter) + vector * code.width.lanes())
                .indexed(VectorLoop.ITERATION, Long.BYTES);
    }
}
