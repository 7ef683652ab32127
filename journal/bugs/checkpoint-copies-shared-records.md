# A checkpoint copied a shared list for each holder

**Found by** an independent review.

**How it showed.** With no fault, a run whose objects held one long list of records ran out of memory at its first checkpoint.

**Cause.** An image knew only large arrays of primitives to be shared. Each holder paged the list as its own, and kept tables for every record.

**Fix.** [The same as for a restore](restore-copies-shared-value.md): no graph enters a shared part, and a paged one has it as a guest. Its stored form is an `Outline`: its words, encoded and hashed
once for the node, with a hole for each part of 4 KiB or more within it. Without the holes, a record around a large array would double that, and an object that held every link of a chain of records would store the square of its length.

That covers a `double[][]` of many rows, a list of strings, and the values of a shared map. Left: [an object's own list of many small shared records](small-shared-parts-are-copied.md).

**Test.** `OpenMemoryBugsTest.aCheckpointDoesNotCopyASharedListForEachHolder`, and `SharedValuesTest`. The reviewer's script exits with 0.

**Cost.** A paged state names each shared part that it holds in every image, where an unchanged record used to cost nothing. The time was not measured.
