package idem.verifier.vectorizer;

import idem.verifier.classes.Method;
import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.plan.LoopPlan;
import idem.verifier.vectorizer.trace.LoopTracer;
import idem.verifier.vectorizer.trace.Methods;
import java.util.SortedMap;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.LabelNode;

/** Whether a loop can run in vectors. */
public sealed interface LoopVerdict {
    /** The plan is for the widest vectors. Each node makes its own. */
    record Vectorized(LoopPlan plan) implements LoopVerdict {
        /** {@return the estimated share of the loop's time that vectors save} It is small if most of the loop stays scalar. */
        public int savedPercent() {
            return (int) Math.min(99, 100 * plan.saving() / plan.cost());
        }
    }

    /** The reason is a clause about the loop, such as "it makes an array". */
    record Scalar(String reason) implements LoopVerdict {}

    /** Judges a loop, which is given as to the {@link LoopTracer}. */
    static LoopVerdict of(
            Methods methods, Method method, LabelNode head, SortedMap<Integer, Type> live, Budget budget) {
        try {
            LoopPlan plan =
                    LoopPlan.of(LoopTracer.trace(methods, method, head, live, budget), LoopPlan.MOST_LANES, budget);
            if (plan.isProfitable()) {
                return new Vectorized(plan);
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
