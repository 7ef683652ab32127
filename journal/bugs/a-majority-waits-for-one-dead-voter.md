# A majority with sound disks waited for one dead voter

**This is open, but for restarts of up to 15 s.** After a reboot or a longer stop no fix is possible, and [one command ends the wait](../outages.md#one-command).

**Found by** a tester of the promises.

**How it showed.** Five voters were killed, and four were started again. There was no answer until the fifth was back, where `1aa4a72` had answered. It was the same with three, of which one restarted soon after another fell silent.

**Cause.** It is the price of [another fix](two-old-disks-lose-saved-run.md). Restarted voters can't tell that their disks are not old.

**A first fix was undone.** A node noted what each seat had promised in its machine's memory, which no restore of a disk takes back, and a restarted seat took its floor from there
when its survey lacked answers. But the silent voter may have been *recovered* without the others, and testers of the control group showed it twice:

- `memo-revives-a-recovered-group`: two voters that had been down reopened the old group, denied a run that the recovered one had saved, and saved another that was then forgotten.
- `paused-voter-and-a-memo-revive-the-old-group`: the same with one of them only paused, after the rule had been narrowed to need a voter that never stopped.

The same testers found that [the mark of growth](two-old-disks-of-a-regrown-cluster.md) in that memo outlived a second founding, and kept the new group closed (`memo-outlives-a-second-founding`). An empty disk that joins behind it now drops it.

**Fix.** The promises are now a `Lease`, which only a process that starts within 15 s takes over. A recovery begins no era until each missing node has answered, or has been silent for 16 s (`Absentees`).
So a voter that was stopped when the recovery began has no lease by the time that the new group serves anybody. One that restarts within its lease is like one that was paused, and a recovery never could
fence a majority that runs out of its reach. That limit now includes such voters, and must in any fix: they hold what they would if there had been no recovery, and there they are to go on.

In the model, with recoveries that miss nodes which are down, paused or cut off, a lease that does not lapse revives the old group in three steps. One that lapses did not, in 2.5 million random states.

**No fix is possible for the rest.** This is a proof on paper. A node acts only on its disk, its cluster's folder, its machine's memory, its clocks and what it receives. If all those are the same in two histories, so is what it does.
The cluster has no archive or other witness that all nodes reach, and silence does not show whether a node is dead.

*After a long stop.* A, B and C vote, and all stop at time 0. Let a recovery without the missing nodes take a time T.

| time | first history | second history |
| --- | --- | --- |
| 0 to T | C stays down. | C starts, and is recovered alone. A and B are stopped, as the manual asks. |
| just after T | Nothing happens. | C saves a run, and then dies or is cut off. |
| later | A and B start. | A and B start. |

No process ran on the machines of A and B in between, so nothing reached them. If they serve in the first history, they serve in the second. There they deny a saved run to any client with the earlier folder, and what they save is
missing from the cluster once they meet C. No disk is stale in it. Waiting longer shows them nothing, since C may stay silent in both. `MemoTest.votersThatWereAllDownDoNotReviveAGroupThatWasRecoveredWithoutThem` stages the second history.

So a lease can be no longer than T. Raising both, say to a minute, would be safe, and would end the tester's case of 20 s. It was not done: it moves the limit without removing it, and adds as much to every outage that needs a recovery.

*After a reboot,* however quick:

| step | first history | second history |
| --- | --- | --- |
| 1 | A is cut off. B's machine loses power. | A is cut off. A snapshot is taken of the disks of B's machine. |
| 2 | Nothing happens. | B and C save a result. B's machine loses power, and is put back to the snapshot. |
| 3 | C dies. B starts, and reaches A. | C dies. B starts, and reaches A. |

B has the same disks and an empty memory in both, and A has heard nothing. The second has one stale disk of three, which must lose nothing, and the result is on neither A nor B.
For five voters, put two in A's place and two in B's. `OldDisksTest.twoOldDisksOfFiveWaitForTheOnlySoundHolder` stages that.

**Test.** `MemoTest`, on Ratis, has majorities of three and five that restart, the two wrong answers, and voters that come and go during a recovery. `OpenGroupBugsTest` has the same waits, of which two were expected to fail before,
and two that are now. `GroupSchedulesTest.inTheEndABareMajorityMayRestart` has random pasts. `MemoTest.norDoesOneOfThemBesideAnotherThatWasCutOff` stands for a recovery by the time that it takes, so it now waits that long.

**Cost.** A recovery that makes a new group takes about 8 s longer. Each confirmed call between seats rewrites a small file in memory, which was not measured. No data folder changes.

**A lone voter** that had only offered a replica also waited for that node after a restart, which neither proof covers. It now goes on if it has its note of progress, and the notes show nothing that its disk lacks.
A pair commits nothing until its first voter has synced the mark of growth, so an old disk from before the pair still waits. `OpenGroupBugsTest.aLoneVoterGoesOnAfterAPowerCutWithoutTheNodeThatItHadOnlyOfferedAReplica` fails without that, and the next case guards the other side.
Once the change is in its log, it is one of a pair, and needs the other.

**A running voter no longer vouches for a long stop,** unless it has had a leader within 15 s. [That has its own proof](one-false-destroyed-gives-two-groups.md#no-rule-ends-both). A tester's `reboot-beside-a-dead-voter` is the case of a reboot above: one of three voters is dead, and a second reboots. Version 0.2.0 went on there, since it had by then made the two a pair, which in turn could not take the first back. The cases of `OpenGroupBugsTest` that bear this name ask for the majority to go on, and are expected to fail.

**A pause** of 15 s [now counts as a stop](recovery-cannot-fence-a-cut-off-majority.md). The first proof holds for it word for word.
