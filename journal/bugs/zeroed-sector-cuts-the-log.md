# A sector of zeros in a voter's log took the confirmed entries after it

**Found by** an independent review, which [staged it](../review-of-wrong-answers.md).

**How it showed.** A lone voter's log had one sector of zeros in its middle. The group did not start, which is right. But after the recovery, runs that had been accepted into the queue
were failed, and so was one that had finished just before the node stopped. Any other damage to that sector did the same.

**Cause.** `TornTail` [can't tell such a hole from a power cut](log-pages-out-of-order.md), and truncated the file there. `OfflineVoterReader` stopped at any damage. Only the log said how to start a queued run, and a run's end reached the index a second late.

**Fix.** The whole entries that `TornTail` cuts stay in a file `cut_INDEX`. The reader finds the entries on both sides of any damage by their checksums (`SegmentBytes`), and takes from them how to start each run (`LaterSubmissions`). The indexes list every accepted run before its client is answered.
It passes over those that a later term has overtaken. A run's end is [synced to the indexes before a client hears of it](saved-result-comes-back-unconfirmed.md).

Two other ways were rejected, by reasoning. Replaying all the later entries could give a wrong answer: the lost part may have given out numbers, or saved results, so a later `Finish` could end the wrong run, or one that lacks a result.
Treating a hole before the synced length as damage would make the replica lost instead of stale, which stops groups that now go on safely.

**What is left.** The entries in the lost sector itself are gone, if no other voter has them. A queued run whose submission was there is listed as failed. That is no bug, since the only copy was destroyed, and the listing says so.
A run that had been admitted at once, in the last second, could also be in no index, and so vanish. It is now indexed as a queued one is, which `DamagedLogTest.anAcceptedRunIsInTheIndexBeforeItsClientHearsOfIt` shows, and fails without.

**Test.** `DamagedLogTest`, whose three cases for a lone voter fail without the fix.

**Cost.** `submit` is answered one round trip and one sync later, though the run starts as soon. A cut keeps up to 4 MiB more until its replica is replaced.

**On a full disk, by reasoning.** The log is cut only after the dropped entries are synced beside it, so a failure there loses nothing. The replica counts as lost until it can be opened, which is tried every 5 s, each time with room from the reserve. This was not run.
