package idem.verifier.flow;

import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.classes.Site;
import idem.verifier.refusal.RefusalCode;
import java.util.Collection;
import org.objectweb.asm.tree.ClassNode;

/** Applies the rules that need the flow of values. */
public final class FlowCheck {
    private FlowCheck() {}

    /** Checks the reachable {@code methods} of the program whose constructor is {@code entry}. */
    public static void run(
            Hierarchy hierarchy,
            Method entry,
            Collection<Method> methods,
            Collection<ClassNode> instantiated,
            Findings findings) {
        CallGraph graph = new CallGraph(hierarchy, methods, instantiated);
        new StaticState(graph, new Phases(graph, entry), findings).check();
        new Waits(graph, findings).check();
        for (Site spawn : graph.capturingSpawns) {
            findings.refuse(
                    RefusalCode.CAPTURING_SPAWN,
                    spawn,
                    "the constructor given to Idem.spawn may hold state of the parent's",
                    "pass a constructor reference such as Child::new, and put all that the child needs in the argument.");
        }
    }
}
