# On a sound cluster, a recovery reported saved results as being on no disk

**Found by** a tester of the operator's tools.

**How it showed.** While a run was saving results, `cluster recover` listed a hundred of them as missing, all of which could be fetched. It also called sound segments of the log unreadable.

**Cause.** A recovery took each disk's list of files for the last word on it. But the disks, and the parts of one disk, are read one after another. So a late reading can name a result whose pack was stored after an early one listed the files.
Likewise Ratis rolls and purges segments between the listing of a replica's folder and its reading, and gathers a snapshot that is arriving under the name of a whole one.

**Fix.** Once everything has been read, every disk is asked for each blob that seems to have no holder (`DiskInventory.unfound`). A result is stored before anything names it, so that can't miss it. Listing the blobs last on each disk would have mended only the parts, and not the order of the disks. `results --data` asks the folders in the same way.
`OfflineVoterReader` reads a replica again until two readings stop at the same entry of the same files, and passes over an arriving snapshot. Passing over a segment that has gone would have hidden the runs' starts in it.

**Tests.** `LateCopyTest`, and two cases of `FoundResultsTest`.

**Cost.** One request to each node for every 500 lost blobs, and none if nothing is lost. A damaged replica is read twice.
