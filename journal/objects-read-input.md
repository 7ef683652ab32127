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
The last row may be invalid, and nothing may be published before that is known. The wiring checks the first 4 MiB, and the group checks the rest in tasks while the first period runs. Tasks are not requests,
so the objects, the requests and the receipt are what they were. A run that an `InvalidInputException` halts before any result is reported as the wiring's refusal is.
