# A recovery called results lost whose bytes were in another pack

**Found by** a tester of the known losses.

**How it showed.** A server died with packs that it had stored, but that were not yet saved. The other two saved the same results in other packs, and were then lost. That server's disk alone gave 1,888 results. With a worker's disk as well it gave 1,852.

**Cause.** `RunListing.merge` dropped an unconfirmed result whose name was confirmed, so the pack that had survived was never looked at. The recovery knew a result only by the chunks of its confirmed records.

**Fix.** Disks now report all that they have stored (`RunListing.gatherByRun`), and `DiskInventory` looks for a lost result by the hash of its bytes: among the results of every run, confirmed or not and under any name, and as a blob of its own.
A group that is kept still names the lost pack, so `Entry.Mend` points its record at the other copy. `results --data` does the same once it finds a pack corrupt.

The same review found one more thing that a recovery could have kept. A disk that knew a finished run's end, but not all its names, had the run listed as failed, though it had the run's start. Such a run now computes the rest (`FoundRun.isUnfinished`).

A pack that a replay stored after its results were confirmed has no names in any index, and is garbage. Naming it would keep it for as long as the run, so it is still not used.

**Tests.** `FoundResultsTest.aGroupThatIsKeptIsToldOfAnotherCopyOfALostPacksResult`, and four cases of `DiskInventoryTest`.

**Cost.** A new kind of entry in the log. A recovery also reads back the packs that were only stored, and those of deleted runs that are still on a disk.
