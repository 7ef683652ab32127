package idem.verifier.wiring;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.spi.Activity;
import idem.verifier.graph.Node;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.WiredPublisher;
import idem.verifier.program.WiredReference;
import idem.verifier.program.WiringRequest;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.List;
import java.util.function.Supplier;

/**
 * What one run of a program's wiring made.
 *
 * @param nodes in wiring order; empty if a refusal cut the wiring short
 */
public record WiringRun(List<Node> nodes, List<WiringRequest> requests, List<Refusal> refusals) {
    /**
     * Makes the program and wires it, on the calling thread. What it throws is passed on, unless a refusal explains it.
     *
     * @param traced whether to find the source line of each step, which costs more than the step itself
     */
    public static WiringRun of(Supplier<Program> program, Input files, StaticObjects statics, boolean traced) {
        Findings findings = new Findings(traced);
        WiringActivity activity = new WiringActivity(statics, findings);
        WiringInput input = new WiringInput(files, activity);
        ProgramWiring wiring = new ProgramWiring(statics, findings, activity, input);
        Activity.enter(activity);
        try {
            program.get().wire(wiring);
        } catch (RuntimeException e) {
            input.requireAllRead();
            if (findings.refusals().isEmpty() || e instanceof InvalidInputException) {
                throw e;
            }
            return new WiringRun(List.of(), List.of(), findings.refusals());
        } finally {
            activity.close();
            Activity.enter(null);
        }
        input.requireAllRead();
        refuseStaticLeaks(statics, findings);
        Pollution.refuse(statics, findings);
        Consumables.refuse(statics, findings);
        return new WiringRun(wiring.nodes(), activity.requests(), findings.refusals());
    }

    private static void refuseStaticLeaks(StaticObjects statics, Findings findings) {
        statics.forEachReachable((field, object) -> {
            if (WiredReference.behind(object) != null
                    || object instanceof WiredPublisher
                    || object instanceof WiringActivity) {
                findings.refuse(
                        RefusalCode.LEAKED_REFERENCE,
                        field.getDeclaringClass().getName(),
                        "the static field " + field.getName()
                                + " leads to a reference, a publisher or the wiring, which any object could then use",
                        "hand it to the constructor of the object that needs it");
            }
        });
    }
}
