# A restore of every folder undoes a revocation

This bug is open.

**Found by** an independent review of the documented limits.

**How it shows.** Every node's data folder and cluster folder goes back to before a revocation, and the cluster is recovered with another folder than the one that revoked. The revoked reader is served again.

**Cause.** Nothing that the nodes or the recovery can reach knows of the revocation. Without an archive no fix is possible, since the nodes have the bytes of a cluster in which it never happened.

**Options,** by reasoning. None was built.

| option | why not |
| --- | --- |
| Have every client pass on the revocations that it has heard of. | That was [once so](revocation-binds-only-who-heard.md), and made false revocations true. |
| Keep them in [the signed record](../signed-holds.md) of the witness. | The revoked reader can still erase that record, and a revoked server could sign one that revokes all others. It would help only once that reader's rights in the archive are gone too. |

**Test.** `ForgedWitnessTest.aRevocationOutlastsARestoreOfEveryFolder` is expected to fail.
