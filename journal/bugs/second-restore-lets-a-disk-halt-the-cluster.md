# After a second restore, a returning disk halted the recovered cluster

**Found by** a tester of the store.

**How it showed.** Three voters were restored from one backup twice, and recovered each time. A fourth disk, which had taken part in between, halted the group when it returned, and the way out failed a running run.

**Cause.** A disk counted as given up only if the ledger had the disk's own latest recovery. So any recovery after the backup hid the one after the restore.

**Fix.** What counts is whether the disk's history has the ledger's latest recovery. It has not if its own is at no higher a version. Otherwise the draws tell: every disk, voter or not, now keeps those of all the leaders up to its mark,
and shows them when it joins or is surveyed. Without that file, the watermark tells too, if the disk's own recovery came under a leader whom the ledger's history left earlier, and before its latest recovery.
Otherwise the disk still halts the group, which is the safe side. By reasoning, its watermark then names only unknown leaders, just as it would if the group had been restored from after its own latest recovery, and had lost the disk's runs unnoticed.
A watermark that listed every recovery would end that, but only by being a third and fourth copy of what `leaders` says. It was not built.
If both histories have been recovered since they parted, the one that has a leader goes on, and [commands refuse to answer](stale-answers-beside-a-disk-that-knows-better.md) for the runs of which the other knows more.

**Test.** `ReturningDiskTest.aDiskWithARecoveryOfItsOwnHaltsTheGroupOnlyIfThatHasHadNoneSince` and `norDoesItHaltARecoveredGroupIfItHasLostItsRecordOfLeaders`.

**Cost.** A new mirrored file, `leaders`, which each node writes once for each leader. It and a join's messages grow by about ten bytes for each leader.

**A voter's note of progress** now lists the leaders too, outside the data folder, so a node that has lost `leaders` takes them from there. `ReturningDiskTest.norIfItsNoteOfProgressStillNamesThem` fails without that.
A node that never voted has no such note. With every record of its leaders gone, the argument above holds however many copies there were.

**That argument was wrong.** It took the watermark as given. The ledger already has the time of its latest recovery, which rises within one history whatever the clocks say. The watermark now has that time too.
If the two histories had shared the ledger's latest recovery, the disk's time would be no earlier. So an earlier time proves that the ledger was recovered after they parted, just as a lower version does.
No clock is trusted: one that is wrong only fails to give the proof, and the disk then halts the group as before. So does a watermark that an earlier format wrote last.
`evenIfItsOwnRecoveryCameUnderALaterLeader` fails without that.

**What is open** is `returning-disk-halts-with-a-wrong-clock`, which `andOnAClockThatWasAhead` shows. The disk's recovery then has a later time, a higher version and an unknown leader.
So has that of a disk which followed the ledger's own latest recovery, in a history that a restore has lost. Admitting both would hide that loss, so the wait stays.
