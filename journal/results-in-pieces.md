# Results are written in pieces

**Problem.** A result was one array in the writer's heap, in its checkpoint and in the client's. A loss table had to be written as 1,500 files.

**Decision.** `Publisher.append` adds to a name until `publish` ends it. The shard cuts chunks, stores each as an ordinary durable blob, and has the control group record it (`RunCommand.Keep`).
A saved result lists its chunks. So repair, drains, trimming, the indexes and recovery guard a chunk exactly as they guard a small result. The choices below are reasoning, unless they give a figure.

| question | chosen | rejected, and why |
| --- | --- | --- |
| The API | Two methods that take the name. | A stream object. It would be one more thing that the check must keep from travelling, and that snapshots must know. |
| What keeps a chunk that no result names yet | An entry in the log, for a few chunks at a time. | Touching it every few seconds, as [first planned](store-for-terabytes.md). Nothing would repair it, a drain would not see it, and a run that waited in the queue for half an hour would lose it. |
| Where the list of chunks is | In the result's record. | In a blob of its own. Every guard would first have to fetch that, and collection would have to stop whenever one could not be had. The price is a limit of 250,000 chunks for a run. |
| Where chunks are cut | Wherever memory asks. A result's identity is the hash of all its bytes. | At fixed offsets. Each open result would then hold up to a chunk, and a floor of a 32nd of one still came to 625 MiB for 5,000 results in a heap of 1 GiB. A recovery must now cope with two cuts of one result (`DiskInventory`). |
| The digest in a checkpoint | The JDK's own fields (`RunningSha256`). | A library's digest, which lacks the processor's instructions, or reading all chunks again at each move. |
| Back-pressure | Four chunks for each shard, as with tasks. | The node's bound on uncommitted bytes alone. A quarter of the heap would then be in every checkpoint. |
| A result that is never published | It fails the run, as an object that is left waiting does. | Saving it at the end, which would pass off a halted object's half as whole. |
| A file and a folder of one name | The check refuses patterns that allow it, so a star stops at a slash. | An error at run time, which between two objects would depend on timing. |

The last check before a save asks only whether the chunks are there. Each was read back when it was recorded. If some are short of copies, the shard fetches and stores them again, and if one is gone, the run starts afresh.

**Measured.** See [the figures](../docs/results.md#speed). `verify` spends most of its minute hashing the file and the reference's pieces, as we suppose from its running without the optimizing compiler.

**What went wrong.** A test of 20,000 chunks in the simulator of whole nodes did not end in nine minutes. The modelled disk searched all its blobs for each one that the scrubber checked.
With that mended, the result was saved through a restart of every node. The test now draws 2,000 unless it is asked for more.
