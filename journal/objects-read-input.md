# Objects read input

**Problem.** The wiring read each file into one array, and whatever objects needed went into their first state or into requests. So no file could pass 2 GiB, the client's heap bounded the whole input,
and the main job's catalogue of 37 MB was fetched before its first event, and hashed in every checkpoint.

## How a read waits
Only the last of these was built. The case against the others is reasoning.

| option | why not |
| --- | --- |
| A read is a wait, like `get()`. | Reads happen under `CsvScanner`, Parquet's library and `DataInputStream`, whose frames can't be saved. Tasks and constructors may not wait at all. |
| Every call of the API that may read is a site that is run again once the chunk has come. | Each such call would have to be restartable, each accessor in a hot loop would pay for a site, and tasks would need a blocked state. Under the JDK's frames it would have to block after all, so there would be two mechanisms. |
| **The read blocks its thread, and the pool starts a spare one.** | Chosen. The engine gains one port and no state. |

The price is that a blocked shard takes no mail and no checkpoint, as in a long call of the JDK, and that its wait counts as load. The simulators have one thread, so they can't model the wait, and read
the wiring's own files. The fetching is tested on real nodes instead (`ObjectsReadInputTest`).

## What is uploaded
Only files that reach an object: the copies that the wiring makes of states and arguments already visit everything, so they list them. Programs can't construct the record, so the list is complete.
Uploading the whole folder would have sent Oasis's footprint for an analysis that reads one row of it.

To learn what the cluster has, the client asks the disks that a chunk would go to, and not the leader. That also finds the chunks of an upload that was interrupted, which no record names, and it
renews their lease. An upload waits for its last copy and not only for the quorum. Otherwise one slow disk would leave ever more chunks in the client's heap.

## The same bytes at every read
The manifest's hash used to be that of the array that the wiring got. Now the wiring, the hash and the upload each read the file. Size and time of change would miss a rewrite within one tick, and a private
copy would double the disk. So `DiskFile` keeps a CRC-32C of each 32 KiB from its first read, and compares it at every later one. A node uses the same class for its cache and its own copies, after one check of the SHA-256.

## Gzip
An inflater's state can't be checkpointed, and a split can't begin in the middle of a stream. So the client unpacks the file once, into a temporary file, and objects see that. It costs the unpacked size on the client's
disk and in the cluster. An index of restart points, with 32 KiB of window each, would avoid both, but the JDK's inflater can't stop at a block's end.

## Buffers stay out of checkpoints
A cursor's window and a Parquet column's decoded page are `transient`, which `Layout` honours only in the API's own package. They are read again after a restore. One trap: after a row had been refused, a field's bounds could point
at stale bytes beyond the window, which a restored window would lack. They are now cleared at each refill.

## The main job
The last row may be invalid, and nothing may be published before that is known. Commit 16af9fa2 had the wiring check the first 4 MiB, and the group check the rest in tasks while the first period ran.
That was a wrong guess. On 64 one-core machines those tasks put 1.9 to 2.4 s on the path to the first result: all ten ran on the group's one cold core, since awaited tasks are never lent.
And they spared the client next to nothing, since cutting splits is a pass of its own. `idem check` on 43 MB of events, alternately:

| the wiring | seconds |
| --- | --- |
| cuts splits, and checks the first | 1.11, 1.12, 1.16, 1.40 |
| **checks every row, and keeps none** | 1.10, 1.19, 1.16, 1.45 |

So the wiring checks them all, and `check` and `submit --detach` still refuse any mistake. One thing stays from the first design: a run that an `InvalidInputException` halts before any result is reported as the wiring's refusal is.

Streaming did not shorten the submission. On three cores that also ran three nodes, `flood` was accepted after 2.8 to 4.4 s before, and 3.5 to 4.6 s with the first design; `million-short` on one node after 10.5 and 8.6 s, against 9.9 and 8.8.
The text is larger than the arrays were, 43 MB against 37. Of one submission's 3.5 s, the JVM and the code's check took 1.2, the wiring 0.4, the graph and the rewrite 0.2, the packs 0.6, the rest of the input's upload 0.3 and the leader's check 0.75.
What is gained is that the catalogue starts on its first 8 MiB, that no checkpoint hashes it, and that the next run does not send it. None of those was timed apart.

## Against the aims
[A later change](knowing-unchanged-input.md) spares most of the hashing. These figures are from before it, on three cores of a machine with a load of 35 to 55.

| input | a later submission with its run, in seconds | DuckDB |
| --- | --- | --- |
| 0.6 GiB of CSV | 3.3 to 4.0 | 1.0 |
| 6.1 GiB of CSV | 13.6 | 6.9 |
| 1.6 GiB of Parquet | 4.2 to 4.8 | 0.6 |

- **Memory** is met. 6.1 GiB, with a file of 4.4 GiB, gave DuckDB's sum and the reference's receipt through a kill, with heaps of 512 MiB in the client and the reference, and 1 GiB in three nodes.
  On eight nodes, `rollup` over 1.1 GiB gave the reference's bytes after a voter was paused and another killed during the upload, and a disk wiped, a node paused and the caches' files overwritten during the run.
- **The upload** took 1.45 times as long as hashing and copying for 6.1 GiB, but 1.9 and 4 times for smaller inputs, and the copies' own speed varied between 0.6 and 1.5 GB/s. So the aim of 1.5 is missed. It is bound by the processors: for 1.6 GiB the client
  and each node took 10 to 13 core-seconds. The client cuts and encodes each piece anew for each holder, which is four fifths of what it allocates. The parallel collector gained nothing (13.4 and 14.6 s against 13.5 and 13.2).
- **Twice DuckDB's time** is just met for 6.1 GiB of CSV that the cluster has already, on three cores, and missed for Parquet, at seven times. DuckDB reads one column, while the client hashes the whole file twice: once for the manifest, on one core, and
  once by chunk. Those two now overlap, which shows no gain on three full cores. More cores will widen the gap, since the first hash stays at about 1.2 GB/s.

## Not built
| option | why not |
| --- | --- |
| Remember each file's hashes under its size and times, as Git's index does. | It would close most of the gap to DuckDB. But a writer through a memory map, or a stale attribute on a network disk, would then give yesterday's answer with a manifest that agrees. |
| Three copies of the input, spread over all servers. | It would lift the limit of one voter's disk. But `ReplicationPolicy` has one rule for all durable blobs, and repair, trimming, drains and the census would each have to learn a blob's kind. A detached run could also lose its input in a fault that its program survives. |
