# A new voter voted before it had copies

**Found by** those who wrote the rules for copies, by reasoning, and later staged in the simulator.

**How it showed.** A lone founder with 400 results grew to five voters, and was destroyed at that moment. The other four elected a leader, and some blobs had no copy, though only one of five voters was lost.
A majority of the voters also lacked some results when disks were wiped one after another, each as soon as the last voted again, and when all five voters were drained.

**Cause.** A save waits for a majority of the voters, so that every majority has a copy. A change of the voters did not keep that true. It waited for the new replica's log, and left the blobs to repair.

**Fix.** Every change waits for `ChangeAudit`.

1. The leader names the next voters in its views and its status. `ReplicationPolicy` then asks for a majority of those too, so puts, repair and trimming all follow.
2. It makes steps 3 and 4 twice. The second time, a save needs a majority of the next voters too.
3. It commits an empty entry, and waits for the saves that were judged by the earlier policy. The ledger then has every blob that needs checking, however many are saved afterwards.
4. It asks the next voters for those blobs, and again for the ones that fall short, until a majority has each. The record is not enough, since an upload may have failed behind its quorum, and a disk may have come back old.

A node that has brought the change no nearer for 20 s, as a full one won't, is drawn anew among the spares.

**What was considered.**

- Waiting for `settled` before each change needs no new message, but can wait for ever. Repair keeps a blob on only a bare majority of voters that are all draining, and never aims at a node that does not vote yet.
- A first version made saves need the next voters from the start. Three voters of which one was full then saved nothing beside a full spare, for a change that could never be made (`threeVotersOfWhichOneIsFullGoOnSavingBesideAFullSpare`).
- Counting only live holders would keep five voters at a bare majority after two deaths, until most blobs had been copied. The audit counts a holder that is down, so the first is replaced at once. The second is replaced when the results bear two more losses.

**A neighbour.** Slower changes let a copied folder be turned away just after its pair had grown to three, while it still voted (`OpenGroupBugsTest.aCopyIsNotTurnedAwayWhileThePairNeedsItsReplica`). It now waits until its replica has been dropped.

**What it does not do.** No result gets its second copy sooner. A lone founder that is destroyed in the middle of the copying still takes results along, but it is then the only voter, as `status` says.
A blob of which no copy can be reached holds nothing back, and neither does a recovery, which has no repair until it ends. A replica that is made again to end a leaderless spell is not audited either, since repair needs a leader.
Results can then be lost only with a majority of the voters' disks.

**Test.** In `DurabilityTest`: `everyResultOutlivesTheFounderOfAGroupThatHasOnlyJustGrown`, `everyResultOutlivesVotersThatAreLostAsFastAsTheyAreReplaced` and `votersThatAreAllDrainedInARunPassTheirResultsOnWithTheirReplicas`. Each fails without the fix.

**Cost.** Each change takes two more commits, and two round trips for every 1,000 blobs, in which the voters look for the files. A cluster with much data grows only as fast as it copies.
If most voters are given notice at once, and it runs out before the copying ends, the group needs a recovery, where it used to go on without those results. Views and the status have one more field. No stored format changes.
