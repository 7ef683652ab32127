# A reader could forge a release or a cancel in the witness

**Found by** an independent review of the documented limits.

**How it showed.** An object with a release and a cancel was written under `witness/`, as any reader may. The next recovery lifted the hold, and listed a finished run as cancelled. An operator who then confirmed the holds would lose the run to the retention rule.

**Cause.** An object's name has a hash of its bytes, which shows damage and nothing else.

**Fix.** In a cluster with roles [the leader signs the record](../signed-holds.md), and a recovery takes only holds from any other. A command goes on if it may not delete an outdated object, so readers need no right to delete.

**Test.** `ForgedWitnessTest` has four kinds of forgery, an earlier version's witness, a new key, and a store that refuses deletions.

**Cost.** With roles, a command reads one more object and checks two signatures. A change takes one more request to the leader. Safeguards have one more stored field.
These are six alternate runs of each build against one node with an archive, on three cores of a machine whose load was over 100. So they include every other change since 0.3.0, and only bound the cost.

| command | 0.3.0: median, and range | with signing |
| --- | --- | --- |
| `idem runs` | 2.76 s, 2.36 to 2.94 | 2.96 s, 2.53 to 3.35 |
| `idem hold` | 3.00 s, 2.60 to 3.16 | 3.10 s, 2.88 to 3.93 |

On real processes, a witness that 0.3.0 wrote gave a recovery by this build its hold, release and cancel. A reader of another user, in a sticky folder, added its record and deleted nothing, and the owner's next change cleared that away.

## Left

This is the open bug `reader-can-spoil-the-witness`. It has two parts.

**Erasing** can lose a hold, and no fix is possible. A reader with the right to delete or overwrite can put back the very objects that the witness had at the time of the backup.
The disks and the archive then have the bytes of a cluster in which the hold never happened. A recovery warns if the record is merely gone or damaged. Only the store's own rights prevent it, which is why readers now need only add.

**A false position** loses nothing, but has commands refuse the cluster until a recovery. No fix was built, and these verdicts are reasoning.

| option | verdict |
| --- | --- |
| Put the leader's signature into the position's object, and ignore a position without one. | A position is only a name today, so neither rot nor an overwrite can void it. Then either would, and a restored cluster would be served. That trades a refusal for a loss. |
| Count a position whose object is damaged. | The reader writes a damaged one. |
| Put the signature into the name. | The signer's certificate does not fit a file's name, and a position by an unknown signer must count. |
| Put a short seal into the name, made with one secret that all servers keep. | This is the one left to try. The secret must be stored, reach every server's disk and no worker's, and outlast a recovery, which needs it to seal its fence. |
