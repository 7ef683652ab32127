package idem.verifier.wiring;

import idem.api.Input;
import idem.api.Program;
import idem.verifier.graph.Node;
import idem.verifier.heap.StaticObjects;
import idem.verifier.input.RunInput;
import idem.verifier.program.WiringRequest;
import idem.verifier.refusal.Refusal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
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
     * Hears how the wiring uses its input.
     *
     * @param onProgress is called whenever it gets further with reading, on any thread
     * @param reads has an element for each read while it lasts, and must be thread-safe
     * @param onKept is given each file when it is first handed to an object
     */
    public record Listener(Runnable onProgress, Set<Object> reads, Consumer<RunInput> onKept) {}

    /**
     * Makes the program and wires it, on the calling thread. What it throws is passed on, unless a refusal explains it.
     *
     * @param traced whether to find the source line of each step, which costs more than the step itself
     * @param threads makes those of its {@link Validations}, which may still be running if this throws
     */
    public static WiringRun of(
            Supplier<Program> program,
            Input files,
            StaticObjects statics,
            boolean traced,
            Listener listener,
            ThreadFactory threads) {
        Findings findings = new Findings(traced);
        WiringActivity activity = new WiringActivity(statics, findings, files, listener);
        Validations validations = new Validations(activity, findings, threads);
        ProgramWiring wiring = new ProgramWiring(statics, findings, activity, validations);
        Settings settings = activity.input().settings;
        try (validations) {
            if (!activity.run(() -> {
                program.get().wire(wiring);
                settings.refuseStrays();
            })) {
                return new WiringRun(List.of(), List.of(), RunInput.EMPTY, findings.refusals());
            }
            validations.await();
        }
        Consumables.refuse(statics, findings);
        return new WiringRun(
                wiring.nodes(), activity.requests(), activity.input().handedOver(), findings.refusals());
    }
}
