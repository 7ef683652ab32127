# A majority with sound disks waits for one dead voter

**This bug is open** where machines have been rebooted, and no fix is possible there. It is fixed where only processes restart.

**Found by** a tester of the promises.

**How it showed.** Five voters were killed, and four were started again. There was no answer until the fifth was back, where `1aa4a72` had answered. It was the same with three, of which one restarted soon after another fell silent.

**Cause.** It is the price of [another fix](bug-two-old-disks-lose-saved-run.md). Restarted voters can't tell that their disks are not old.

**Fix.** A node notes what each seat has promised, a term and a log position, in a `Memo` in `/dev/shm`, before the promise can be counted. That is just what a survey's floor must cover. So a seat whose
survey lacks answers after 3 s takes the floor from its memo, unless a mark contradicts the logs that were shown. The disk is not trusted any more than before: an old one helps to elect only a log that has all that it confirmed.
A model of the group with this rule found no second history, in random walks or in exhaustive searches of two to four nodes.

A witness in the cluster's folder, or the files' inodes and times, would also outlast a reboot. They were rejected, since a snapshot of the machine or the volume brings them back too, and the earlier loss with them.
[docs/failures.md](../docs/failures.md#not-covered) has the proof that nothing on a disk will do.

Left: a memo is out of date if its address has meanwhile been run on another machine or by another user. That matters only if the disk is then old too, and another voter silent. It lapses after a day.
Four voters need three memos, where two and a third node's answer would do.

**Test.** `MemoTest`, on Ratis, and two cases of `OpenGroupBugsTest`. Its `fourOfFiveVotersGoOnAfterAPowerCut` is expected to fail.

**Cost.** A voter writes and renames a small file in memory for each call of Raft, with no sync. The time was not measured. The file stays until a reboot, or until a node starts a day later.
