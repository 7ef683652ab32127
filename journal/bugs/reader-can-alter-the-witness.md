# A reader could forge a release or a cancel in the witness

**Found by** an independent review of the documented limits.

**How it showed.** An object with a release and a cancel was written under `witness/`, as any reader may. The next recovery lifted the hold, and listed a finished run as cancelled. An operator who then confirmed the holds would lose the run to the retention rule.

**Cause.** An object's name has a hash of its bytes, which shows damage and nothing else.

**Fix.** In a cluster with roles [the leader signs the record](../signed-holds.md), and a recovery takes only holds from any other. A command goes on if it may not delete an outdated object, so readers need no right to delete.

**Test.** `ForgedWitnessTest` has four kinds of forgery, an earlier version's witness, a new key, and a store that refuses deletions.

**Cost.** With roles, a command reads one more object and checks two signatures. A change takes one more request to the leader. Safeguards have one more stored field.

## Left

This is the open bug `reader-can-spoil-the-witness`. No signature stops a deletion. A recovery warns if the record is gone or damaged, but not if an earlier true one has been put back. Only the store's own rights can prevent that.

Positions are not signed, so a false one has commands refuse the cluster until a recovery, or hides a fence. Signing them would cost the leader a signature for nearly every status, and a position that is not signed would have to count all the same wherever it may be an earlier version's.
That was not built.
