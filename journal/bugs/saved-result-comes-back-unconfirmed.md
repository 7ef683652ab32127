# A client heard of a run's end before any index had it

**Found by** reading, when [holders began to confirm results](../confirming-to-the-holders.md).

**How it showed.** A client was told that a run had finished, had failed or was cancelled. If the control group was lost within a second, a recovery could call the end unknown, and list the run as failed.

**Cause.** Only results were synced to the indexes before a client was answered. The end came with the follower, a second later, and a recovery does not believe a log about a failure or a cancellation.

**Fix.** `SaveConfirmer` also syncs the end before a client hears of it from `wait`, `results` or `cancel`, or from the `status` of the leader under which it ran. It goes to the voters and to the holders of the last thousand results, with those results' names.
Every voter is now told of every result, so that its list is whole. If a recovery finds that a run has finished but not all its names, it leaves a restored run to go on.

**What can't be fixed** (reasoning). A result is still `unconfirmed` if every disk that synced its confirmation is lost, and one that was down or paused meanwhile survives. That disk is byte for byte as it would be if the leader had fallen
before it recorded the result, so no recovery can tell the two apart. To rule it out, a read would have to wait for every holder, and one dead node would then make saved results unreadable. The bytes are right and are fetched, and the mark says truly what the disks show.
So it is no bug: [the manual](../../docs/recovery.md) defines the mark in just that way, and `LostGroupTest.resultsOutliveEveryReplicaAndAreUnconfirmedUntilALeaderHasVouchedForThem` has such results.

**Test.** `TrueListingsTest.noClientHearsOfARunsEndBeforeTheIndexHasIt`, which fails without the fix.

**Cost.** A client sees a run's end one round trip and up to two syncs later, or 0.1 s if a holder is slow. That was not measured.
