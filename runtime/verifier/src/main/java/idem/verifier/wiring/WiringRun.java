package idem.verifier.wiring;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.spi.Activity;
import idem.verifier.graph.Node;
import idem.verifier.heap.StaticObjects;
import idem.verifier.input.RunInput;
import idem.verifier.program.WiringRequest;
import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one run of a program's wiring made.
 *
 * @param nodes in wiring order; empty if a refusal cut the wiring short
 * @param input the files that it handed to objects
 */
public record WiringRun(List<Node> nodes, List<WiringRequest> requests, RunInput input, List<Refusal> refusals) {
    /**
     * Hears how the wiring uses its input, on the wiring's thread.
     *
     * @param onProgress is called whenever it gets further with reading
     * @param onKept is given each file when it is first handed to an object
     */
    public record Listener(Runnable onProgress, Consumer<RunInput> onKept) {}

    /**
     * Makes the program and wires it, on the calling thread. What it throws is passed on, unless a refusal explains it.
     *
     * @param traced whether to find the source line of each step, which costs more than the step itself
     */
    public static WiringRun of(
            Supplier<Program> program, Input files, StaticObjects statics, boolean traced, Listener listener) {
        Findings findings = new Findings(traced);
        WiringActivity activity = new WiringActivity(statics, findings, files, listener);
        ProgramWiring wiring = new ProgramWiring(statics, findings, activity);
        Activity.enter(activity);
        try {
            program.get().wire(wiring);
        } catch (RuntimeException e) {
            if (findings.refusals().isEmpty() || e instanceof InvalidInputException) {
                throw e;
            }
            return new WiringRun(List.of(), List.of(), RunInput.EMPTY, findings.refusals());
        } finally {
            activity.close();
            Activity.enter(null);
        }
        Consumables.refuse(statics, findings);
        return new WiringRun(
                wiring.nodes(), activity.requests(), activity.input().handedOver(), findings.refusals());
    }
}
