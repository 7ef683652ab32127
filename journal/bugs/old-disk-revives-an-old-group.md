# One old disk revived a set of voters that had ended

**Found by** an independent review.

**How it showed.** One founder came back with an old disk, beside another that had only been down. They elected a leader, forgot a saved run, and had the sound voters delete their seats.

**Cause.** A node gave one answer for a seat that it had lost and for one that it had given up. And any leader could admit a node and retire its seats, whatever that node knew.

**Fix.** Every disk keeps a mark (`DiskMark`): how far a leader has told it that the log is committed. It is synced before a join counts and before a seat is deleted.
A survey now asks nodes instead of seats, and fails while any mark is beyond its floor. Each leader's first entry is a random number (`Lineage`), which marks carry.
A leader whose ledger lacks a node's mark retires nothing there, and halts the group until `idem cluster recover`. A node does not follow a view that lacks its mark.
Two old disks among a former group of three have [a fix of their own](two-old-founders-of-a-grown-cluster.md).

**Test.** `OldDisksTest.oneOldDiskAndOneThatWasOnlyDownDoNotReviveTheirGroup`, `SecondHistoryTest.aHistoryThatMeetsADiskFromAnotherHaltsUntilARecoveryHasKeptTheRunsOfBoth`, `HandshakeRepliesTest`, and the random schedules of `GroupSchedulesTest`.

**Cost.** Every node syncs a small mirrored file when it joins, and at most once a second while the ledger changes. A term has one more entry, and adds 16 bytes to the ledger for good.
The ledger, its entries, views, joins, seats' reports and surveys changed their formats. A cluster whose voters were restored from a backup now stops serving when it meets a later disk, and the recovery that follows ends its running runs. Speed was not measured.
