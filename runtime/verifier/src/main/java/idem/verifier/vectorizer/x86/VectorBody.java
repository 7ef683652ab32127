package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.RAX;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VPOR;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Layout;
import idem.verifier.vectorizer.plan.Stage;
import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Assembler.Jump;
import idem.verifier.vectorizer.x86.Assembler.Label;
import idem.verifier.vectorizer.x86.Operand.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a stage's nodes for a few vectors at once, each node for all of them before the next. */
final class VectorBody {
    /** With AVX-512, a counted innermost loop keeps this many variables in registers. */
    private static final int MOST_RESERVED = 12;

    private final VectorLoop function;
    private final Stage stage;
    private final Routine code;
    private final Assembler assembler;
    private final int vectors;
    private final VectorMeter meter;

    /** The lanes that hold iterations, or null if all do. */
    private final @Nullable Vector present;

    private final Map<Node, List<Vector>> values = new HashMap<>();

    /** What each phi holds once its loop has ended. */
    private final Map<Node, List<Vector>> results = new HashMap<>();

    VectorBody(VectorLoop function, int vectors, @Nullable Vector present) {
        this.function = function;
        this.stage = function.stage();
        this.code = function.code();
        this.assembler = code.assembler;
        this.vectors = vectors;
        this.present = present;
        meter = new VectorMeter(function, vectors, this::valueOf);
    }

    int vectors() {
        return vectors;
    }

    void define(Node node, List<Vector> value) {
        values.put(node, value);
    }

    /** {@return a node's value, where there is just one vector} */
    Vector only(Node node) {
        return valueOf(node).getFirst();
    }

    /**
     * {@return for each vector, the lanes that stop, unless code has jumped for them} A stage without inner loops or stores
     * can run on, and so keep what it has computed for the lanes before them.
     *
     * @param stopped where any other jumps if a lane stops, which is before anything is stored into an array
     */
    List<Vector> write(Label stopped) {
        boolean runsOn = stage.where(node -> node.isLoop() || node.isStore()).isEmpty();
        List<Vector> stops = List.of();
        meter.beginIteration();
        stage.inputs().forEach(input -> define(input, each(vector -> new Vector(column(input, vector)))));
        for (Node node : stage.where(node -> node.depth() == 1 && !node.isCarried() && !node.isStore())) {
            if (!node.is(Operation.STOP)) {
                compute(node);
            } else if (runsOn) {
                stops = union(stops, presentLanes(node.operand(0)));
            } else {
                code.jumpIf(true, any(presentLanes(node.operand(0))), stopped);
            }
            for (int vector = 0; vector < vectors && stage.outputs().contains(node); vector++) {
                code.write(column(node, vector), valueOf(node).get(vector));
            }
        }
        meter.endIteration();
        stage.where(Node::isStore).forEach(this::store);
        return stops;
    }

    private List<Vector> union(List<Vector> masksOrNone, List<Vector> masks) {
        return masksOrNone.isEmpty()
                ? masks
                : each(vector -> code.binary(VPOR, masks.get(vector), masksOrNone.get(vector)));
    }

    private void store(Node store) {
        boolean isWhole = present == null && store.operand(3).isConstant(-1);
        List<Vector> masks = presentLanes(store.operand(3));
        for (int vector = 0; vector < vectors; vector++) {
            function.arrays()
                    .storeNext(
                            store,
                            ahead(vector),
                            valueOf(store.operand(2)).get(vector),
                            isWhole ? null : masks.get(vector));
        }
    }

    void compute(Node node) {
        if (node.is(Operation.RESULT) && !results.containsKey(node.operand(0))) {
            writeLoop(node.loop());
        }
        define(
                node,
                Stage.isUniform(node)
                        ? Collections.nCopies(vectors, computeUniform(node))
                        : each(vector -> compute(node, vector)));
    }

    private Vector compute(Node node, int vector) {
        IntFunction<Vector> operand = index -> valueOf(node.operand(index)).get(vector);
        VectorArrays arrays = function.arrays();
        return switch (node.operation()) {
            case RESULT -> Objects.requireNonNull(results.get(node.operand(0))).get(vector);
            case SUM -> operand.apply(1);
            case LOAD -> arrays.load(node, operand.apply(1), operand.apply(2));
            case LOAD_NEXT ->
                present == null
                        ? arrays.loadNext(node, ahead(vector))
                        : arrays.loadLast(node, function.laneNumbers(), present);
            default ->
                new UniformDraws(code, stage, other -> valueOf(other).get(vector))
                        .compute(node)
                        .orElseGet(() -> new VectorArithmetic(code)
                                .compute(
                                        node,
                                        IntStream.range(0, node.operands().size())
                                                .mapToObj(operand)
                                                .toList()));
        };
    }

    private Vector computeUniform(Node node) {
        return node.is(Operation.LOAD)
                ? function.arrays().loadUniform(node, valueOf(node.operand(1)).getFirst())
                : compute(node, 0);
    }

    private void writeLoop(Node loop) {
        Map<Node, List<Operand>> variables = variablesOf(loop);
        variables.forEach((phi, places) -> write(places, valueOf(phi.first())));
        List<Vector> entered = presentLanes(loop.first());
        var done = new Label();
        code.jumpIf(false, any(entered), done);
        if (loop.is(Operation.REPEAT)) {
            writeCounted(loop, entered, variables, done);
        } else if (loop.next().isConstant(0)) {
            define(loop, entered);
            writeIteration(loop, variables);
        } else {
            writeMasked(loop, entered, variables);
        }
        code.bind(done);
        variables.forEach((phi, places) -> results.put(phi, read(places)));
    }

    private void writeCounted(Node loop, List<Vector> entered, Map<Node, List<Operand>> variables, Label done) {
        Operand left = isInnermostCounted(loop) ? UnrolledLoop.LEFT : code.newSlot();
        Memory count = Objects.requireNonNull(function.parameter(loop.next()).home);
        var head = new Label();
        code.scalar(() -> {
            assembler.general(General.LOAD, RAX, count);
            assembler.general(General.STORE, RAX, left);
            assembler.general(General.AND, RAX, RAX);
            assembler.jump(Jump.IF_EQUAL, done);
        });
        meter.beginCounted(loop, count, entered);
        define(loop, entered);
        if (isInnermostCounted(loop)
                && UnrolledLoop.suits(stage, loop)
                && function.meter().ofTurn(loop).branches().isEmpty()) {
            writeUnrolled(loop, entered, variables, head);
            code.scalar(() -> {
                assembler.immediate(General.CMP, left, 0);
                assembler.jump(Jump.IF_EQUAL, done);
            });
        }
        code.bind(head);
        writeIteration(loop, variables);
        code.scalar(() -> {
            assembler.immediate(General.SUB, left, 1);
            assembler.jump(Jump.IF_UNEQUAL, head);
        });
    }

    /** @param unfit where to go on, with nothing changed, unless every vector can take its strips */
    private void writeUnrolled(Node loop, List<Vector> entered, Map<Node, List<Operand>> variables, Label unfit) {
        List<UnrolledLoop> loops = each(vector -> new UnrolledLoop(function, loop, narrowedTo(vector)));
        for (int vector = 0; vector < vectors; vector++) {
            loops.get(vector).jumpIfUnfit(entered.get(vector), unfit);
        }
        List<Map<Node, Operand>> slots = loops.stream().map(UnrolledLoop::write).toList();
        variables.forEach((phi, places) -> write(
                places,
                each(vector ->
                        code.read(Objects.requireNonNull(slots.get(vector).get(phi))))));
    }

    private VectorBody narrowedTo(int vector) {
        var narrow = new VectorBody(function, 1, present);
        values.forEach((node, value) -> narrow.define(node, List.of(value.get(vector))));
        return narrow;
    }

    private void writeMasked(Node loop, List<Vector> entered, Map<Node, List<Operand>> variables) {
        List<Operand> active = each(_ -> code.newSlot());
        var head = new Label();
        write(active, entered);
        code.bind(head);
        function.requireFuel(Layout.OVERDRAFT);
        define(loop, read(active));
        writeIteration(loop, variables);
        write(active, valueOf(loop.next()));
        code.jumpIf(true, any(valueOf(loop.next())), head);
    }

    private void writeIteration(Node loop, Map<Node, List<Operand>> variables) {
        variables.forEach((phi, places) -> define(phi, read(places)));
        stage.bodyOf(loop).forEach(this::compute);
        meter.endTurn(loop);
        variables.forEach((phi, places) -> {
            if (!phi.next().equals(phi)) {
                write(places, valueOf(phi.next()));
            }
        });
    }

    /** {@return where each phi is kept} One that is the same in all lanes needs only one place. */
    private Map<Node, List<Operand>> variablesOf(Node loop) {
        int reserved = code.width == Width.AVX512 && isInnermostCounted(loop) ? 0 : MOST_RESERVED;
        Map<Node, List<Operand>> variables = new LinkedHashMap<>();
        for (Node phi : stage.phisOf(loop)) {
            List<Operand> places = new ArrayList<>();
            for (int wanted = Stage.isUniform(phi) ? 1 : vectors; places.size() < wanted; ) {
                places.add(reserved < MOST_RESERVED ? code.reservedRegister(reserved++) : code.newSlot());
            }
            variables.put(phi, places);
        }
        return variables;
    }

    private boolean isInnermostCounted(Node loop) {
        return loop.is(Operation.REPEAT)
                && stage.where(other -> other.is(Operation.REPEAT) && other.depth() > loop.depth())
                        .isEmpty();
    }

    private List<Vector> read(List<Operand> places) {
        return places.size() == 1
                ? Collections.nCopies(vectors, code.read(places.getFirst()))
                : places.stream().map(code::read).toList();
    }

    private void write(List<Operand> places, List<Vector> value) {
        for (int vector = 0; vector < places.size(); vector++) {
            code.write(places.get(vector), value.get(vector));
        }
    }

    private List<Vector> presentLanes(Node mask) {
        return present == null
                ? valueOf(mask)
                : List.of(code.binary(VPAND, present, valueOf(mask).getFirst()));
    }

    private Vector any(List<Vector> masks) {
        return masks.stream()
                .distinct()
                .reduce((left, right) -> code.binary(VPOR, left, right))
                .orElseThrow();
    }

    private List<Vector> valueOf(Node node) {
        return node.isInvariant()
                ? values.computeIfAbsent(node, _ -> Collections.nCopies(vectors, function.parameter(node)))
                : Objects.requireNonNull(values.get(node));
    }

    private Memory column(Node node, int vector) {
        return Routine.word(function.layout().column(node) + ahead(vector)).indexed(VectorLoop.ITERATION, Long.BYTES);
    }

    private int ahead(int vector) {
        return vector * code.width.lanes();
    }

    private <T> List<T> each(IntFunction<T> ofVector) {
        return IntStream.range(0, vectors).mapToObj(ofVector).toList();
    }
}
