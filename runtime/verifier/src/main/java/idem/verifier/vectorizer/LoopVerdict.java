package idem.verifier.vectorizer;

import idem.verifier.classes.Method;
import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.plan.LoopPlan;
import idem.verifier.vectorizer.trace.Guesses;
import idem.verifier.vectorizer.trace.LoopTracer;
import idem.verifier.vectorizer.trace.Methods;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.LabelNode;

/** Whether a loop can run in vectors. */
public sealed interface LoopVerdict {
    /** There is a plan for each of the {@link Guesses} that gains. They are for the widest vectors, and each node makes its own. */
    record Vectorized(List<LoopPlan> plans) implements LoopVerdict {
        /** {@return the estimated share of the loop's time that vectors save} It is small if most of the loop stays scalar. */
        public int savedPercent() {
            LoopPlan plan = plans.getFirst();
            return (int) Math.min(99, 100 * plan.saving() / plan.cost());
        }
    }

    /** The reason is a clause about the loop, such as "it makes an array". */
    record Scalar(String reason) implements LoopVerdict {}

    /** Judges a loop, which is given as to the {@link LoopTracer}. */
    static LoopVerdict of(
            Methods methods, Method method, LabelNode head, SortedMap<Integer, Type> live, Budget budget) {
        var guesses = new Guesses(Guesses.MOST_VARIANTS);
        List<LoopVerdict> verdicts = new ArrayList<>();
        do {
            verdicts.add(ofVariant(() -> LoopTracer.trace(methods, method, head, live, guesses, budget), budget));
        } while (verdicts.size() < Guesses.MOST_VARIANTS && guesses.advance(verdicts.getLast() instanceof Scalar));
        List<LoopPlan> plans = verdicts.stream()
                .flatMap(verdict -> verdict instanceof Vectorized one ? one.plans().stream() : Stream.empty())
                .toList();
        return plans.isEmpty() ? verdicts.getFirst() : new Vectorized(plans);
    }

    private static LoopVerdict ofVariant(Supplier<LoopBody> trace, Budget budget) {
        try {
            LoopPlan plan = LoopPlan.of(trace.get(), LoopPlan.MOST_LANES, budget);
            if (plan.isProfitable()) {
                return new Vectorized(List.of(plan));
            }
            return new Scalar(
                    LoopPlan.isLaneWise(plan.body())
                            ? "it has too little arithmetic to gain"
                            : "too much of its work depends on earlier iterations, or has no form in vectors");
        } catch (NotVectorizable reason) {
            return new Scalar(String.valueOf(reason.getMessage()));
        } catch (RuntimeException fault) {
            // A program must not be refused for the sake of its speed, but tests must see this.
            assert false : fault;
            return new Scalar("the loop compiler failed on it, with " + fault);
        }
    }
}
