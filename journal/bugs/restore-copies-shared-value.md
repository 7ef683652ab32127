# A restore copied a shared value for each holder

**Found by** an independent review.

**How it showed.** After the loss of one node, 2 MB that its objects had shared needed 600 MB, and the run failed.

**Cause.** An array counted as borrowed only until its value had been through a checkpoint. Later images held it as each object's own, and a restore built one for each.

**Fix.** `SharedParts` is now a table of one run on one node. It knows every shared record, list, array and string of 64 words or more, by its identity and by its
source, which is a future's name and a place in its value. A graph writes such a part as an external, and never enters it. `PartImages` stores it once in the image, and reads it
back into that table. So it is one object again for all the node's shards and for later readers of the future, and later checkpoints still know it.

Only what a reading that the check has proved harmless decodes ever enters the table, so no object comes to share what it could change or tell apart. Parts are matched by
source, never by a hash. The table belongs to the host and not to the loaded program, since a name means one value only within one run.

Neighbours that are fixed: records, lists, strings, and arrays under 4 KiB; a part inside another; the long string of a `Future<String>`, which all who held the cell shared; and a value that
a node fetches a second time, which used to be decoded into a second copy. Large records and lists are now borrowed as arrays were. A blank list is filled field by field, since
an iterator in a suspended frame expects its count of changes. Left: [parts under 256 bytes that an object keeps by themselves](small-shared-parts-are-copied.md).

**Test.** `OpenMemoryBugsTest.aSharedArrayIsStillSharedAfterARestore`, and `SharedValuesTest.partsOfEveryKindAreStillSharedAfterARestore`. That class also runs `Atlases` under random
schedules, in which objects that share sit beside others that write in their copies and compare identities. The reviewer's script exits with 0.

**Cost.** Images have a new kind of external, and no longer the old form of a borrowed array. A checkpoint looks up each record, list, array and string that it meets for the first time, if the node shares anything. Each part takes about 200 bytes
in the table. One that is stored and is not a large array of primitives is kept in its stored form too, once for the node. The time was not measured.
