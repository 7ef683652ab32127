# Packing small results

**Problem.** A result of 20 bytes was a blob: a file and three syncs on each of four disks, a record of 110 bytes in the log and three in each index, and objects in six maps. That came to 4.6 kB of every voter's
disk, 1.3 kB of the leader's heap and 4 ms of the processor. Three nodes saved 600 a second. The targets were 10,000 a second, and under 100 bytes of a voter's heap for each.

## Where to pack
Only the last was built, so the rest is reasoning.

| option | verdict |
| --- | --- |
| Each disk keeps small blobs in a log, or in an embedded store such as RocksDB | It saves files and syncs, but not the put, the check, the holders and the repair of each result, which are most of the time and heap. It is also a new kind of file for every guard and every offline reader to learn. |
| The bytes of a tiny result go in its record | It needs no blob, but helps only up to a few dozen bytes, and those would stay in every voter's heap. |
| The ledger has only a count and the hash of a list, [as first planned](store-for-terabytes.md) | The heap would not grow at all. But the ledger drops a replay's repeats by name, and every guard would depend on a blob that may be out of reach. |
| **The shard puts many results in one blob** | Chosen. The store does not change, so neither do its quorum, its repair or its sweeps of faults. A result was already known by its own hash, whatever its chunks, so a replay may pack otherwise. |

So the list of results is *not* on disk alone, as the plan had it. It is in the heap in its stored form, at 42 bytes a result, of which 32 are the hash.

## The steps
| step | why |
| --- | --- |
| `Packer` | A pack is sealed when it is full, or when its first result is the next to be saved, so a burst shares a put. At first a lone result waited for its turn too, which put a run's steady results in single file behind any stalled put. It now goes at once. |
| The first 64 results of a shard stay alone. | Equal runs then still share their blobs, and a small run does just what it did. |
| A pause after each pack, which grows with the shard's results, up to 0.2 s | Many shards that each publish steadily would otherwise make packs of a few results, at a kilobyte of heap for each pack. |
| `ResultPage`, for every list of results | A list that was written element by element would repeat the pack's reference, and decode to 400 bytes of objects for each result. One hook in the codec covers the log, snapshots, indexes and messages, and old lists are told apart by one byte, so there is nothing to import. |
| `Fingerprints` | Sorted arrays of longs, merged as in a log-structured tree. The ledger's versions must share their memory, which no library's table of primitives allows, and a persistent map took about 100 bytes an entry. |
| The index's digests, the table of blobs, and a recovery's entries look only at the pages that changed. | Each went through all of a run's results at each change. For a recovery of a million, that was a thousand passes. |
| The index is read through a window. | It was read whole, and then copied record by record. |

## What went wrong
- **The first run of a million fell over at 750,000.** A disk reports by name each result that was confirmed to it ahead of the ledger's order. Its follower took 1,000 results a second, and then 4,000 for each request, but every request carried all the names
  that it was behind by. So the further behind it was, the slower it caught up, until the leader's heap was full. A follower that is far behind now asks without a report. Reporting one name for each pack would not be exact, since a restored history may have saved others in another order.
- **`--input-from` first uploaded each packed result again.** That broke the manual's promise that results stay in the cluster. A reference may now name a place in a pack (`BlobRef.InPack`), and keeps the result's own hash, so the keys of tasks don't change.
- **We guessed that SHA-256 made the fingerprints slow,** and tried a cheaper hash. It was 3% of the samples in reading an index. Missing the cache in binary searches was 37%, so the search now begins where an even spread puts the value.
- **The independent check counted copies by the results' hashes,** which no pack's file has. It now finds packs' contents from the indexes, and hashes them itself (`testing/promises/packs.py`).

## What it costs
A replay stores saved results again in new packs. Disks don't label those whose names they know to be saved, so such a pack is collected like any blob that nothing names.
A run that is submitted again no longer brings back an earlier run's lost results by having the same blobs. A restart reads the whole index, which took 4 to 5 s for a million results on a busy machine.

## Measured
Three nodes of one core with heaps of 1 GiB, and the client, shared four cores of a machine whose load was 50 to 200 on 32. Each row is one run, and the times include the client's listing of all results.
The steps were not timed one by one, except as the first two rows show.

| run | a second | core-seconds | each node's live heap afterwards |
| --- | --- | --- | --- |
| 300,000 of 20 bytes, while the follower still reported in every request | under 7,500; not done in 40 s | 122 | |
| The same, with that mended, and with fewer levels of fingerprints | 10,400 | 87 | |
| A million from one writer, under a profiler | 9,900 | 250 | |
| The same, beside two simulations | 8,200 | 199 | 94 to 101 MiB, from 12 |
| A million from 48 writers, shared by Zipf's law | 10,100 | 335 | 91 to 98 MiB, from 12 |
| The same, once lone results went at once, beside the whole test suite | 4,900 | 566 | 96 to 99 MiB, from 12 |
| 200,000 of 4,000 bytes | 7,300 | 78 | |

A million take 240 MiB of a voter's disk, of which the packs are 22, the index about 125, and two snapshots most of the rest. An emptied disk had those packs back in 2 to 5 s, and its index in 30 s, before the follower's pages were made 2.5 times as large.
That is far from the disk's own speed, since the work goes by results and not by bytes. The 764 MiB of the last row came back in 8.1 s, where `cp` and a sync took 5.4 s, but that sync also waited for others' writes.

With two of three disks destroyed, `cluster recover` found all of a million in 209 s, and `results --data` listed them in 37 s. Both still make an object of each result, and the command took gigabytes.
A profile of another such recovery, of 192 s, had the command merging the disk's parts pair by pair, and working out each result's content as its key. It now merges once, and compares names first. That took 121 s, and 53 core-seconds of the command's where it had 104,
with the same listing. These are single runs under a profiler, the first beside a build, and the changes were not timed apart. The node still takes 115 core-seconds. The largest part is its replay of the whole log for each part of its inventory, since its heap may have no room to keep that ledger.
Eight writers that together published only 1,000 a second made packs of about 13, so slow writers pay up to 100 bytes more of the heap for each result.

The sweep of disk faults was run with `-Didem.packs=true` on a random half of the 819 trials that touch blobs or the index. In 388 the fault was survived, in 25 it was not reached, and none failed.
