# After a second restore, a returning disk halted the recovered cluster

**Found by** a tester of the store.

**How it showed.** Three voters were restored from one backup twice, and recovered each time. A fourth disk, which had taken part in between, halted the group when it returned, and the way out failed a running run.

**Cause.** A disk counted as given up only if the ledger had the disk's own latest recovery. So any recovery after the backup hid the one after the restore.

**Fix.** What counts is whether the disk's history has the ledger's latest recovery. It has not if its own is at no higher a version. Otherwise the draws tell: every disk, voter or not, now keeps those of all the leaders up to its mark,
and shows them when it joins or is surveyed. A disk that has lost that file, or has yet to join under this format, still halts the group in that case, which is the safe side.
If both histories have been recovered since they parted, the one that has a leader goes on, and [commands refuse to answer](stale-answers-beside-a-disk-that-knows-better.md) for the runs of which the other knows more.

**Test.** `ReturningDiskTest.aDiskWithARecoveryOfItsOwnHaltsTheGroupOnlyIfThatHasHadNoneSince`.

**Cost.** A new mirrored file, `leaders`, which each node writes once for each leader. It and a join's messages grow by about ten bytes for each leader.
