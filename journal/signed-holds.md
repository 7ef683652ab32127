# Signing the witness's holds and cancels

**Problem.** Every client writes to the witness before it answers, so that nothing which it was told can be taken back. A recovery believed all that it found there, so [a reader could forge a release or a cancel](bugs/reader-can-alter-the-witness.md).

Only the last option was built. The others were judged by reasoning.

| option | verdict |
| --- | --- |
| Take only holds from the witness. | A cancelled run would run again, which the manual promises that it does not. |
| Each client signs with its own key, and counts as far as its role goes. | If the command that cancels dies, and only a reader sees the cancel, it is not kept. Records of different signers can't be added up. |
| The leader signs each status. | That costs a signature for each. And the record outlives the ledger's: it keeps the cancels of runs that have been deleted, so old statements would pile up. |
| **The client shows the leader the earlier records, and the leader signs their sum with its own.** | Chosen. There is one object with one signature, which is made only when something has changed. |

A name no longer shows that the record is current, since a reader could leave an object of the name that the next hold will have. So each command reads the record once, and checks it.
That also has it signed again after `rekey`. A signer's certificate may have expired or been revoked, since replacing one is routine. A leaked server's key calls for `rekey` anyway.

## Earlier witnesses

An unsigned record of 0.3.0 has the very bytes of a forgery, so something outside the archive must say which to expect.

| option | verdict |
| --- | --- |
| Believe unsigned records while there is no signed one. | The reader deletes the signed one. |
| Give archives that this version sets an id of another form. | An upgraded cluster would stay open until its operator set the archive again. |
| An option of `cluster recover`. | The operator can't tell either, and a cancelled run would have begun again by the time of the warning. |
| **The ledger notes that signing has begun.** | Chosen. It is one field of the safeguards, which every disk keeps. It needed format 15. |

The leader notes it at the first request to sign, and not when it is elected. A client asks only once the witness agrees with the ledger, whereas machines that are restored from an old backup elect a leader before their recovery.

At that first request the leader takes over the unsigned cancels of runs that it no longer has, and nothing else. A first draft took the releases too, by which a reader could have had all future holds released under the leader's signature.
Unsigned holds always count in a recovery, since they can only keep a run.

**Left.** A recovery believes an unsigned record if all its disks are from before the first signing, and no signed one is there.
