# A group that had only just grown could be revived by two old disks

**Found by** a change of timing, which made `OpenGroupBugsTest.twoOldDisksDoNotReviveTheThreeVotersThatAGroupOnceShrankTo` fail. With seeds 1 to 10, its scene failed four times.

**How it showed.** The power failed just after a new voter had been committed. Two voters came back with old disks, and with a third that had been down they elected a leader that lacked committed entries.

**Cause.** Each voter moved [its mark of growth](two-old-disks-of-a-regrown-cluster.md) at its next round after the commit, up to 40 ms and a sync later. The new group committed meanwhile.

**Fix.** The leader moves its own mark before it proposes a voter at a new address (`DiskMark.expectVoter`). After a power cut the old voters can't reopen without that node's answer. All ten seeds then pass.
A disk that was copied between the leader's last entry and that proposal was not behind the mark, so [another fix](growth-mark-has-a-window.md) has replaced this one.

**Test.** `OpenGroupBugsTest.oldDisksDoNotReviveThreeVotersThoughThePowerFailsJustAsAFourthComesIn`, which fails without the fix.

**Cost.** One more sync before a node joins the voters. A change that then fails has moved the mark all the same, so voters that are all restored from before it need `idem cluster recover`.
