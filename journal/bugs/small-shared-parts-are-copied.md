# Small parts of a shared value count as each holder's own

**This bug is open.** It is what is left of [a checkpoint's copies of a shared list](checkpoint-copies-shared-records.md).

**Found by** reading, while that was fixed.

**How it showed.** Sixty objects each put the 10,000 small records of a shared list into a list of their own. Those lists take 3 MiB, and the node takes many times that. No result is wrong.

**Cause.** Only a part of 64 words or more is known to be shared. A smaller one that an object refers to directly is numbered, stored and restored as that object's own.

**Ways that were considered.** The first two were tried.

- To know every small part takes a weak reference and two entries for each, which is about eight times a small record, in every program that reads a list. A paged holder would still keep a slot and an entry for each.
  With parts of any size known, the test's node still took 37.6 MB, where 10.5 are allowed.
- Most of what the test sees is the tables that a paged graph keeps for each record. With graphs of up to a million references written whole, the test passes. But every such state is then written anew at each checkpoint,
  and images and restores still copy the records, so that only hides the bug. With parts of any size known as well, which is what would end the copying, the node took 11.3 MB. Neither was kept.
- To write it as a place in the part around it keeps that whole part alive. An object that keeps one record of each day's value would then keep every day's value.
- A mark in its identity hash could be taken for a hash that the JVM chose, and two objects would then share something that they may change.

**Test.** A case of `SharedValuesTest`, which is expected to fail.
