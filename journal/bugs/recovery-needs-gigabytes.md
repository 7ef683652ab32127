# A recovery needs gigabytes for a million results

**This bug is open.** Nothing is lost by it, since a recovery that fails can be made again with a larger heap.

**Found by** the benchmark of [packed results](../packing-small-results.md), whose recovery took gigabytes.

**How it shows.** Adding up three disks with 300,000 packed results needs between 200 and 260 MiB, which is about 800 bytes for each. A voter keeps one in 80. The command also holds each disk's answer, and its first reading beside its second.

**Cause.** `RunListing.gather` finds repeats with a map that has an object for each result. `ResultPlaces` has every name again, for each disk, and `DiskInventory.judge` a third time.

**What we tried.** We had the gathered and the sorted lists kept in pages, as the ledger keeps them. That needed between 160 and 200 MiB, since the peak is in those maps, so we did not keep it.
A whole fix would add the disks up for one `InventoryPart` at a time. But a run's order, its end and the spare copies of its lost results are judged across all parts, in the code that decides what was saved. That was not built.

**Test.** `RecoveryHeapTest`, with `@OpenBug`.
