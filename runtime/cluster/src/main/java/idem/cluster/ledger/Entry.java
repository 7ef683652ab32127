package idem.cluster.ledger;

import idem.cluster.transport.Address;
import idem.cluster.transport.Era;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.wire.Since;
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

    record Submit(String identity, Origin origin, RunState state) implements Entry {}

    record Advance(long run, RunCommand command) implements Entry {}

    record Move(String sha256, List<Integer> holders) implements Entry {}

    /** Gives no later run a number up to this one. */
    record SkipRuns(long lastRun) implements Entry {}

    /** Adds what a recovery found of a run. */
    record Restore(RunListing run) implements Entry {}

    record EndRecovery(Era era) implements Entry {}

    /** Is a leader's first entry. See {@link Lineage}. */
    record TermBegun(long draw) implements Entry {}

    /** Halts the group, since a node's disk was told of committed entries that this history lacks. */
    record TwoHistories(Address node) implements Entry {}

    /** Names the nodes that did not answer a recovery. */
    record Unanswered(List<Address> nodes) implements Entry {}

    /**
     * Part of an entry that is too large for the log. That takes effect with the last of its {@link Pieces}.
     *
     * @param term of the leader that cut it
     * @param whole the hash of the encoded entry
     */
    record Piece(long term, String whole, int index, int count, byte[] bytes) implements Entry {}

    /** Sets {@link NodeRecord#account}, unless another process has joined with the disk since. */
    record Accounted(int node, Account account) implements Entry {}

    /** Does as {@link Join} does, for a disk that is {@link Account#AHEAD}. As two entries, the second might be lost. */
    @Since(2)
    record JoinAhead(Applicant who) implements Entry {}

    /** Lets runs out of the queue, or sends them back to it. */
    record Reissue(List<Ticket.Change> changes) implements Entry {}
}
