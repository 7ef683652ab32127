package idem.engine.run;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.BlobRef;
import idem.engine.trace.RunTrace;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The next {@link RunState}, while it is being made. It begins as a copy of the last, so a change names only what differs. */
final class Draft {
    Phase phase;
    BlobRef plan;
    List<BlobRef> packs;
    PlacementOrder line;
    ExecutionState execution;
    List<SavedResult> results;
    RunTrace trace;

    @Nullable
    BlobRef outcome;

    String error;
    Map<String, BlobRef> openChunks;
    List<BlobRef> input;
    List<BlobRef> wiringInput;
    Set<String> outOfOrder;
    Skipping skipping;

    Draft(RunState last) {
        phase = last.phase();
        plan = last.plan();
        packs = last.packs();
        line = last.line();
        execution = last.execution();
        results = last.results();
        trace = last.trace();
        outcome = last.outcome();
        error = last.error();
        openChunks = last.openChunks();
        input = last.input();
        wiringInput = last.wiringInput();
        outOfOrder = last.outOfOrder();
        skipping = last.skipping();
    }

    RunState toState() {
        return new RunState(
                phase,
                plan,
                packs,
                line,
                execution,
                results,
                trace,
                outcome,
                error,
                openChunks,
                input,
                wiringInput,
                outOfOrder,
                skipping);
    }
}
