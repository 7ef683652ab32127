package idem.verifier.vectorizer.trace;

import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.ir.Canonicalizer;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import java.util.List;
import java.util.SortedMap;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.LabelNode;

/** Turns a loop into the graph of one iteration. */
public final class LoopTracer {
    /** Of a constant in a class file. */
    private static final int MOST_CHARACTERS = 0xFFFF;

    private static final String TOO_LONG = "it is too long";

    private LoopTracer() {}

    /**
     * Traces the loop that begins at {@code head} with an empty stack.
     *
     * @param live the types of the local variables that may be read from there on, by slot
     * @throws NotVectorizable with the place in the source at which tracing had to end
     */
    public static LoopBody trace(
            Methods methods,
            Method method,
            LabelNode head,
            SortedMap<Integer, Type> live,
            Guesses guesses,
            Budget budget) {
        var walker = new Walker(methods, guesses, Walker.Manner.USUAL, budget);
        try {
            return trace(walker, method, head, live);
        } catch (NotVectorizable reason) {
            if (walker.hasMetConstantBound && walker.heap.hasRefusedInInnerLoop()) {
                return trace(new Walker(methods, guesses, Walker.Manner.UNROLLED, budget), method, head, live);
            } else if (walker.hasBeenThorough && TOO_LONG.equals(reason.getMessage())) {
                return trace(new Walker(methods, guesses, Walker.Manner.BRIEF, budget), method, head, live);
            }
            throw reason;
        }
    }

    private static LoopBody trace(Walker walker, Method method, LabelNode head, SortedMap<Integer, Type> live) {
        var entry = new State(walker.graph, Walker.emptyFrame(method));
        live.forEach((slot, type) -> entry.frame.setLocal(
                slot,
                new Computed(
                        type,
                        walker.graph.node(Operation.LOCAL, Kind.of(type), slot, type.getDescriptor(), List.of()))));
        LoopBody body;
        try {
            ControlFlow flow = walker.methods.flowOf(method);
            body = Canonicalizer.canonicalize(trace(walker, flow, flow.indexOf(head), entry), walker.graph.budget);
        } catch (NotVectorizable reason) {
            Site site = walker.lastSite();
            throw site == null ? reason : new NotVectorizable(reason.getMessage() + " (" + site.location() + ")");
        }
        if (body.encode().length() > MOST_CHARACTERS) {
            throw new NotVectorizable(TOO_LONG);
        }
        return body;
    }

    private static LoopBody trace(Walker walker, ControlFlow flow, int head, State entry) {
        var variables = new LoopVariables(walker, entry);
        while (true) {
            var effects = new Effects(walker.graph);
            int knownWrites = walker.heap.knownWrites();
            int scattered = walker.heap.scatteredFields();
            State start = variables.begin(effects.scope());
            State next = ControlFlow.merge(walker.walk(flow, head, Walker.Region.VECTORIZED_LOOP, start, effects))
                    .get(head);
            if (next == null) {
                throw new NotVectorizable("it never repeats");
            } else if (walker.heap.scatteredFields() != scattered) {
                // Earlier traces have taken such a field for a variable.
                variables = new LoopVariables(walker, entry);
            } else if (variables.end(next) && walker.heap.knownWrites() == knownWrites) {
                effects.roots().addAll(variables.phis());
                return LoopBody.of(effects.roots());
            } else if (variables.hasLostAny()) {
                throw new NotVectorizable("it passes an object from iteration to iteration");
            }
        }
    }
}
