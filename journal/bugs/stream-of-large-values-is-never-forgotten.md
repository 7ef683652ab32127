# A stream or history of large values was forgotten at one value a commit

**Found by** a tester of the core.

**How it showed.** A lazy stream of 10,000 values of 64 KB, each holding the next one's future, ran on the reference in 64 MiB. On nodes of 256 MiB it failed for lack of memory, with no fault.
So did a history that was dropped after every fifty steps.

**Cause.** A home keeps a value until a commit shows that nobody has pinned it. But it pinned whatever any kept value names, so each dead value held the next for one more commit.

**Fix.** A shard pins its own large values only if its objects or queues lead to them. At the commit it also keeps those behind a value that another shard has pinned, as it does for small ones.

A chain that passes through several homes needed [a further fix](chain-of-several-homes-is-forgotten-slowly.md).

**Test.** `FutureTableTest`, of which two cases failed before, and `FutureChainsTest`. Its schedules of large values fail if the values behind a pinned one are not kept.

**Cost.** A commit also walks the chains of large values that are pinned. No format changes.
