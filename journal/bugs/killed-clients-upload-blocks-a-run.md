# Each restart made garbage young again

**Found by** an independent review, as a remainder of [another fix](refused-submission-blocks-a-run.md).

**How it showed.** A node that restarted at least every half hour never collected a blob, unless its disk was full.

**Cause.** A blob's age was only in memory, and began at zero when the folder was opened.

**Fix.** A hold renews the date of the blob's file, at most once a minute. For a blob that the present process has not touched, that date gives the age. A survey lists those that are over half an hour old as `expired`, and they go after 15 s.
An earlier attempt had rejected this, since a disk that has missed a recovery may hold a forgotten run. So only a [settled](deleted-data-stays-on-disk.md) disk lists any, and never one that its index names.

Dating the stamps in memory back would have needed no new field. But a stamp could then equal one from before the restart, and a late request to trim could delete a copy that had been held since.

**What a wrong clock costs,** by reasoning. Setting it changes nothing for what a running node has written or held. If it jumps forward across a restart, a client that does not hold its blobs within 15 s stores them again.

**Tests.** `CollectorTest.garbageThatWasOldBeforeARestartGoesSoonAfterItFromASettledDisk` fails without the fix, and guards the other disks too. `BlobFolderTest.aRestartDoesNotMakeABlobYoungAgain` is back.
It now ages the file, and not the monotonic clock, which no reboot keeps. It asks for the whole age, where it used to ask for any.

**Cost.** A field in a survey's answer, and one more look at the file in each hold. A backup that goes by dates copies a blob again after it has been held.
