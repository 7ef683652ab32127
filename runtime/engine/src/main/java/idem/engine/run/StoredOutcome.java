package idem.engine.run;

import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.Wait;
import java.util.List;
import java.util.Map;

/** Reads the blob that holds a run's outcome, which may have been stored by an earlier build. */
public final class StoredOutcome {
    /** Its bytes stop where an outcome's go on, so neither can be taken for the other. */
    private record WithoutThrown(
            List<History> histories,
            Children children,
            Map<String, Long> requestsByMethod,
            List<Failure> failures,
            List<Wait> waits) {}

    private StoredOutcome() {}

    public static Outcome decode(byte[] blob) {
        try {
            return RecordCodec.of(Outcome.class).decode(blob);
        } catch (MalformedException _) {
            WithoutThrown old = RecordCodec.of(WithoutThrown.class).decode(blob);
            return new Outcome(old.histories, old.children, old.requestsByMethod, old.failures, old.waits);
        }
    }
}
