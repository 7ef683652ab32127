# Two disks from just before a fourth voter was proposed revived the three

**Found by** those who made [the earlier fix](growth-is-noted-too-late.md), by reading. It has now been staged in the simulator.

**How it showed.** Two of three voters' disks were copied while a fourth replica was being filled, and the third voter went down. The power failed as soon as the group of four was committed. With the two copies, the three elected a leader that lacked committed entries, with each of four seeds.

**Cause.** The leader moved its mark of growth to its last entry before the change. A disk that had that entry was not behind the mark, yet knew nothing of the fourth voter.

**Fix.** Raft logs the new list of voters only once the joint one is committed. Before a replica's copy of either list can be counted, its node now moves the mark to what it knows to be committed (`WatermarkStore.expectVoters`). That happens where the lease is renewed, in `Fence.promise`.
So a disk is either behind the mark, or has the joint list and asks the new voter. Followers do so too, which covers a change that another leader ends. This replaces the leader's note before the proposal.

A mark at the position that the joint list is about to get would be simpler. But that entry may never be committed, and a sound group would then wait for it after a power cut.
A first try moved the mark only for the new list. The earlier fix's test then failed, since older disks could undo a committed joint list.

**Test.** `OpenGroupBugsTest.norDoDisksThatWereCopiedJustBeforeTheFourthWasProposed`, which fails without the fix. It runs on the model of Ratis. No test cuts the power under Ratis at that moment.

**Cost.** Each of the two steps of a change that adds a node waits for a small synced file in each voter's cluster folder, side by side. An offer that fails no longer moves the mark. No format or message changed.
