package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.EQUAL;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.OR;

import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.trace.ControlFlow.Edge;
import idem.verifier.vectorizer.trace.Symbol.Comparison;
import idem.verifier.vectorizer.trace.Symbol.Unknown;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/** Follows every path through a stretch of code, in the order of its instructions, and joins the paths where they meet. */
final class Walker {
    /** Each loop is traced at least twice for each trace of the loop around it. */
    private static final int MOST_INSTRUCTIONS = 100_000;

    private static final int MOST_NESTED_CALLS = 40;

    /**
     * These seldom draw again, unless the bound is huge, and such an iteration is left to the program's own loop. So each lane
     * knows its generator's state without waiting for the lane before it.
     */
    private static final Set<String> REJECTION_SAMPLERS = Set.of(
            "java/util/Random.nextInt",
            "jdk/internal/util/random/RandomSupport.boundedNextInt",
            "jdk/internal/util/random/RandomSupport.boundedNextLong");

    /** What a stretch of code is. */
    enum Region {
        METHOD,
        INNER_LOOP,
        /** A path that leaves the vectorized loop is left to the program's own code. */
        VECTORIZED_LOOP
    }

    /** A loop is traced in the usual manner, and then in one of the others if that may help. */
    enum Manner {
        USUAL,
        /** Inner loops of a few turns, whose bounds are constants, are traced turn by turn. */
        UNROLLED,
        /** No angle is reduced thoroughly. */
        BRIEF
    }

    final Graph graph;
    final Arithmetic arithmetic;
    final Heap heap;
    final Methods methods;
    final Guesses guesses;

    final Manner manner;

    /** Whether there may have been an inner loop that can be unrolled. */
    boolean hasMetConstantBound;

    boolean hasBeenThorough;

    private final Deque<Method> callers = new ArrayDeque<>();
    private int instructions;
    private @Nullable Site lastSite;

    Walker(Methods methods, Guesses guesses, Manner manner, Budget budget) {
        graph = new Graph(budget);
        arithmetic = new Arithmetic(graph);
        heap = new Heap(graph);
        this.methods = methods;
        this.guesses = guesses;
        this.manner = manner;
    }

    /** {@return the last instruction of the program's own that was traced} */
    @Nullable
    Site lastSite() {
        return lastSite;
    }

    boolean isExhausted() {
        return instructions > MOST_INSTRUCTIONS || graph.budget.isExhausted();
    }

    /** {@return whether an angle may often be near an axis} One that is a multiple of a counter is, unlike one that is drawn or loaded. */
    boolean isThorough(Node angle) {
        if (manner == Manner.BRIEF) {
            return false;
        }
        LoopBody sources = LoopBody.of(List.of(angle));
        graph.budget.spend(sources.nodes().size());
        boolean isCounted = sources.where(node -> !node.isInvariant()).stream()
                .noneMatch(node -> switch (node.operation()) {
                    case LOAD, FIELD, DRAW, SHIFT_RIGHT_UNSIGNED -> true;
                    default -> false;
                });
        hasBeenThorough |= isCounted;
        return isCounted;
    }

    static Frame<Symbol> emptyFrame(Method method) {
        // Rewrites may have deepened the stack since its size was computed.
        var frame = new Frame<Symbol>(method.node().maxLocals, -1);
        for (int slot = 0; slot < frame.getLocals(); slot++) {
            frame.setLocal(slot, Unknown.VALUE);
        }
        return frame;
    }

    /** Traces a call, leaves its effects in the caller's state, and returns its result. */
    Symbol call(Method method, List<? extends Symbol> arguments, State caller, Effects effects) {
        if (callers.contains(method) || callers.size() == MOST_NESTED_CALLS) {
            throw new NotVectorizable("its calls are recursive, or nested too deeply");
        }
        State callee = caller.copy();
        callee.frame = emptyFrame(method);
        int slot = 0;
        for (Symbol argument : arguments) {
            callee.frame.setLocal(slot, argument);
            slot += argument.getSize();
        }
        callers.push(method);
        SortedMap<Integer, State> ends =
                ControlFlow.merge(walk(methods.flowOf(method), 0, Region.METHOD, callee, effects));
        callers.pop();
        State returned = ends.remove(ControlFlow.RETURN);
        if (returned == null || !ends.isEmpty()) {
            throw new NotVectorizable(method + " never returns, or jumps into a loop");
        }
        caller.takeHeapOf(returned);
        return returned.frame.pop();
    }

    /** {@return the edges that leave the region which begins at {@code start}, or that lead back to its start} */
    List<Edge> walk(ControlFlow flow, int start, Region region, State entry, Effects effects) {
        int end = region == Region.METHOD ? flow.size() - 1 : flow.endOfLoop(start);
        boolean isVectorized = region == Region.VECTORIZED_LOOP;
        boolean seldomRepeats = REJECTION_SAMPLERS.contains(flow.method.owner().name + "." + flow.method.node().name);
        List<Node> entryPath = entry.path;
        NavigableMap<Integer, List<State>> pending = new TreeMap<>(Map.of(start, List.of(entry)));
        List<Edge> leaving = new ArrayList<>();
        while (!pending.isEmpty()) {
            int at = pending.firstKey();
            State state = State.merge(pending.pollFirstEntry().getValue());
            if (pending.isEmpty() && leaving.isEmpty()) {
                // Every lane that has not stopped is here.
                state.path = entryPath;
            }
            AbstractInsnNode transfer = flow.nextTransfer(at);
            if (isRare(transfer)) {
                effects.deferIf(graph.constant(true), state);
                continue;
            } else if (transfer.getOpcode() == Opcodes.ATHROW || (isVectorized && leaves(transfer, flow, end))) {
                effects.stop(state);
                continue;
            }
            boolean entersLoop = flow.isLoopHead(at) && !seldomRepeats && (at != start || region == Region.METHOD);
            for (Edge edge :
                    entersLoop ? InnerLoop.trace(this, flow, at, state, effects) : block(flow, at, state, effects)) {
                if (!effects.scope().isLoop()) {
                    heap.storeElements(edge.state(), effects);
                }
                if (edge.target() > at && edge.target() <= end) {
                    pending.computeIfAbsent(edge.target(), _ -> new ArrayList<>())
                            .add(edge.state());
                } else if ((isVectorized && edge.target() != start) || (seldomRepeats && edge.target() <= at)) {
                    effects.deferIf(graph.constant(true), edge.state());
                } else {
                    leaving.add(edge);
                }
            }
        }
        return leaving;
    }

    private static boolean isRare(AbstractInsnNode transfer) {
        return transfer.getPrevious() instanceof MethodInsnNode call
                && call.owner.equals(Methods.FUNCTIONS)
                && call.name.equals("rare");
    }

    private static boolean leaves(AbstractInsnNode transfer, ControlFlow flow, int end) {
        return ControlFlow.isReturn(transfer)
                || (transfer.getOpcode() == Opcodes.GOTO && flow.indexOf(((JumpInsnNode) transfer).label) > end);
    }

    private List<Edge> block(ControlFlow flow, int start, State state, Effects effects) {
        var interpreter = new SymbolicInterpreter(this, state, effects);
        boolean isProgram = flow.method.isProgram() && !flow.method.owner().name.equals(Methods.FUNCTIONS);
        int at = start;
        do {
            AbstractInsnNode instruction = flow.get(at++);
            if (instruction.getOpcode() < 0) {
                continue;
            } else if (++instructions > MOST_INSTRUCTIONS) {
                throw new NotVectorizable("it is too long");
            } else if (isProgram) {
                lastSite = new Site(flow.method, instruction);
            }
            graph.budget.spend(1);
            if (ControlFlow.isTransfer(instruction)) {
                return transfer(flow, instruction, state);
            }
            interpreter.execute(instruction);
        } while (!flow.isTarget(at));
        return List.of(new Edge(at, state));
    }

    private List<Edge> transfer(ControlFlow flow, AbstractInsnNode instruction, State state) {
        List<Edge> edges = new ArrayList<>();
        if (instruction instanceof JumpInsnNode jump) {
            Node isTaken = popCondition(jump.getOpcode(), state.frame);
            branch(edges, flow.indexOf(jump.label), isTaken, state);
            branch(edges, flow.indexOf(jump) + 1, graph.apply(NOT, isTaken), state);
        } else if (instruction instanceof TableSwitchInsnNode table) {
            branchByCase(edges, flow, table.labels, index -> table.min + index, table.dflt, state);
        } else if (instruction instanceof LookupSwitchInsnNode lookup) {
            branchByCase(edges, flow, lookup.labels, lookup.keys::get, lookup.dflt, state);
        } else if (ControlFlow.isReturn(instruction)) {
            Type type = Type.getReturnType(flow.method.node().desc);
            Symbol result = type.getSort() == Type.VOID ? Unknown.VALUE : arithmetic.assigned(type, state.frame.pop());
            state.frame = new Frame<>(0, 1);
            state.frame.push(result);
            edges.add(new Edge(ControlFlow.RETURN, state));
        } else {
            throw new NotVectorizable("it has a subroutine");
        }
        return edges;
    }

    private void branchByCase(
            List<Edge> edges,
            ControlFlow flow,
            List<LabelNode> cases,
            IntUnaryOperator keys,
            LabelNode otherwise,
            State state) {
        Node key = state.frame.pop().node();
        Node isAnyCase = graph.constant(false);
        for (int index = 0; index < cases.size(); index++) {
            Node isCase = graph.apply(EQUAL, key, keys.applyAsInt(index));
            branch(edges, flow.indexOf(cases.get(index)), isCase, state);
            isAnyCase = graph.apply(OR, isAnyCase, isCase);
        }
        branch(edges, flow.indexOf(otherwise), graph.apply(NOT, isAnyCase), state);
    }

    private static void branch(List<Edge> edges, int target, Node condition, State state) {
        if (!condition.isConstant(0)) {
            edges.add(new Edge(target, state.where(condition)));
        }
    }

    private Node popCondition(int opcode, Frame<Symbol> frame) {
        if (opcode <= Opcodes.IFLE) {
            Symbol tested = frame.pop();
            return arithmetic.test(
                    opcode,
                    tested instanceof Comparison made ? made : new Comparison(tested.node(), graph.constant(0), 0));
        } else if (opcode <= Opcodes.IF_ICMPLE) {
            Node right = frame.pop().node();
            return arithmetic.test(
                    opcode - Opcodes.IF_ICMPEQ + Opcodes.IFEQ,
                    new Comparison(frame.pop().node(), right, 0));
        }
        return switch (opcode) {
            case Opcodes.GOTO -> graph.constant(true);
            case Opcodes.IF_ACMPEQ -> heap.areSame(frame.pop(), frame.pop());
            case Opcodes.IFNULL -> heap.areSame(frame.pop(), heap.nullConstant());
            case Opcodes.IF_ACMPNE, Opcodes.IFNONNULL -> graph.apply(NOT, popCondition(opcode - 1, frame));
            default -> throw new NotVectorizable("it has a subroutine");
        };
    }
}
