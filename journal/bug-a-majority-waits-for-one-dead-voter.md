# A majority with sound disks waits for one dead voter

**This bug is open** where machines have been rebooted, or all voters have stopped. It is fixed where only processes restart, and one voter keeps running.

**Found by** a tester of the promises.

**How it showed.** Five voters were killed, and four were started again. There was no answer until the fifth was back, where `1aa4a72` had answered. It was the same with three, of which one restarted soon after another fell silent.

**Cause.** It is the price of [another fix](bug-two-old-disks-lose-saved-run.md). Restarted voters can't tell that their disks are not old.

**Fix.** A node notes what each seat has promised, a term and a log position, in a `Memo` in `/dev/shm`, before the promise can be counted. That is just what a survey's floor must cover. So a seat whose
survey lacks answers after 3 s takes the floor from its memo, unless a mark contradicts the logs that were shown. The disk is not trusted any more than before: an old one helps to elect only a log that has all that it confirmed.
A model of the group with this rule found no second history, in random walks or in exhaustive searches of two to four nodes.

At first that also let voters reopen that had all been down. A tester of the control group showed the price: if the silent one had been recovered without them, they revived the old group, and denied a saved run.
So the survey must now meet a voter that never stopped, which a recovery would have reached. One that was paused or cut off from it is [the known case](bug-old-group-serves-after-a-recovery-elsewhere.md),
for which one such voter and the others' memos now suffice. A lease could end the other wait: a memo would count alone for some seconds, and a recovery would first call the missing nodes for longer. That was not tried.

The same tester found that a node's memo outlived a second founding, and its mark of growth then kept the new group closed. An empty disk that joins behind that mark now drops it.

A witness in the cluster's folder, or the files' inodes and times, would also outlast a reboot. They were rejected, since a snapshot of the machine or the volume brings them back too, and the earlier loss with them.
[docs/failures.md](../docs/failures.md#not-covered) has the proof that nothing on a disk will do.

Left: a memo is out of date if its address has meanwhile been run on another machine or by another user. That matters only if the disk is then old too, and another voter silent. It lapses after a day.
Four voters need three memos, where two and a third node's answer would do.

**Test.** `MemoTest`, on Ratis, and two cases of `OpenGroupBugsTest`. Its two cases of four of five voters are expected to fail.

**Cost.** A voter writes and renames a small file in memory for each call of Raft, with no sync. The time was not measured. The file stays until a reboot, or until a node starts a day later.
