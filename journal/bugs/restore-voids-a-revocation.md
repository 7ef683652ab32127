# A restore of every folder undid a revocation

**Found by** an independent review of the documented limits.

**How it showed.** Every node's data folder and cluster folder went back to before a revocation, and the cluster was recovered with another folder than the one that revoked. The revoked reader was served again, even if the cluster had an archive.

**Cause.** Only the nodes and the revoking folder kept a revocation. Other clients may not pass one on, since [that made false revocations true](revocation-binds-only-who-heard.md).

**Fix.** [The signed record](../signed-holds.md) of the witness has the leader's revocations. A command that finds it to differ from the status shows it to the leader, which revokes again what it lacks. A recovery does that as its last step.
The leader ignores the revocations in a record whose signer is revoked, or a stolen server's key could revoke all others through the archive.

**Test.** `ForgedWitnessTest.aRecoveryRepeatsARevocationThatARestoreHasUndone`, and the two cases after it.

**Cost.** A status lists the revoked serials. Nodes that are restored with certificates which have since been revoked stop at the end of their recovery, until they are given the new ones.

## Left

Without an archive this is the open bug `restore-voids-a-revocation`. No fix is possible, since all that the nodes and the recovery can reach has the bytes of a cluster in which the revocation never happened.
