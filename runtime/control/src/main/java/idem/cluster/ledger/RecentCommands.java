package idem.cluster.ledger;

import idem.cluster.transport.ClusterGeneration;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest changes that clients have had made. See journal/bugs/resent-change-undoes-a-later-one.md.
 *
 * @param forgottenUpTo the ledger's version after the latest that is no longer listed
 */
public record RecentCommands(
        @Tag(1) List<Made> made, @Tag(2) long forgottenUpTo) {
    static final RecentCommands NONE = new RecentCommands(List.of(), 0);

    static final int MOST = 1024;

    /** Has a {@link CommandId#nonce}, and the version of the ledger that it led to. */
    public record Made(@Tag(1) long nonce, @Tag(2) long version) {}

    public boolean include(long nonce) {
        return made.stream().anyMatch(command -> command.nonce == nonce);
    }

    /** Says whether a change may have been made, though it is not listed. */
    public boolean mayHaveForgotten(CommandId id, ClusterGeneration current) {
        return !include(id.nonce())
                && (id.version() < forgottenUpTo || !id.generation().equals(current));
    }

    RecentCommands with(long nonce, long version) {
        List<Made> next = new ArrayList<>(made);
        next.add(new Made(nonce, version));
        long forgotten = next.size() > MOST ? next.removeFirst().version : forgottenUpTo;
        return new RecentCommands(List.copyOf(next), forgotten);
    }
}
