package idem.verifier.wiring;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.spi.Activity;
import idem.verifier.graph.Node;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.WiringRequest;
import idem.verifier.refusal.Refusal;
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
        Consumables.refuse(statics, findings);
        return new WiringRun(wiring.nodes(), activity.requests(), findings.refusals());
    }
}
