# A replica kept another history's entries, and stayed a voter

**Found by** an independent review, by reading. It has now been staged on Ratis.

**How it showed.** Three voters were started twice from one backup, and each time elected a leader in term 2. One replica of the first history was then started beside two of the second, with the watermark of the backup, as if it had had no time to sync a later one.
The group called itself settled. That replica's log ended at the leader's position, but its ledger had the first history's leader in place of the second's. Nothing kept it from being elected, and from serving without the entries that it had missed.

**Cause.** Raft takes two logs to be equal up to any entry with the same term and index. Only watermarks told histories apart, and a vote checked only the latest leader, which that replica had been sent since.

**Fix.** Each disk already keeps the draws of all the leaders up to its watermark. A node now votes for no log that lacks any of them. It also does not report a replica as serving if its ledger has come to the watermark's leader by way of other leaders, so the leader replaces it.

**What is left,** by reasoning. Until its replacement, about a second later, the replica still counts as a copy. That is no bug: it has synced each entry that it is counted for, and its replacement is the one stale disk that the group bears. To lose an entry takes a second among three voters.
If no disk has a watermark of either history, as when both ended within a second of their elections, the longer log wins, as with [any stale majority](too-many-stale-disks.md). That is open under its own name, with a test.

**Test.** Both cases of `RevivedReplicaTest` fail without the fix. The first shows the bug only if both histories elect their leader in the same term, which is usual.

**Cost.** One comparison of two sets in each report to the leader. No format or message changed.
