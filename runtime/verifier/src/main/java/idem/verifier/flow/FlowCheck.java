package idem.verifier.flow;

import idem.verifier.classes.Findings;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import idem.verifier.classes.Method;
import java.util.Collection;
import org.objectweb.asm.tree.ClassNode;

/** Applies the rules that need the flow of values. */
public final class FlowCheck {
    private FlowCheck() {}

    /** Checks the reachable {@code methods} of the program whose constructor is {@code entry}. */
    public static void run(
            Hierarchy hierarchy,
            Libraries libraries,
            Method entry,
            Collection<Method> methods,
            Collection<ClassNode> instantiated,
            Collection<Method> recordConstructors,
            Findings findings) {
        CallGraph graph = new CallGraph(hierarchy, methods, instantiated, recordConstructors);
        new StaticState(graph, new Phases(graph, entry), libraries, findings).check();
        new Waits(graph, findings).check();
    }
}
