package idem.cluster.ledger;

import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.util.List;

/** A change to the {@link Ledger}. Each may be committed twice without harm. */
public sealed interface Entry {
    record Join(Applicant who) implements Entry {}

    record Suspect(List<Integer> nodes) implements Entry {}

    record Revive(List<Integer> nodes) implements Entry {}

    record Drain(int disk, boolean draining) implements Entry {}

    record Remove(int disk) implements Entry {}

    /** Sets {@link NodeRecord#forfeits}. */
    record Forfeit(int disk, int inARow) implements Entry {}

    record Submit(String token, Origin origin, RunState state) implements Entry {}

    record Advance(long run, RunCommand command) implements Entry {}

    record Move(String sha256, List<Integer> holders) implements Entry {}
}
