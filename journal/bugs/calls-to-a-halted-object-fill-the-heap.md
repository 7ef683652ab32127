# The futures of calls to a halted object filled the heap

**Found by** a tester of the core.

**How it showed.** An object halted, and its sender made three million more calls and kept none of their futures. The reference saved a result and reported the halt. A node of 256 MiB ran out of memory.

**Cause.** A shard keeps a call's future until the reply comes, and credit bounds how many those are. A halted object gives credit and no replies.

**Fix.** With each credit, a halted object's inbox says from which position nothing will be served. The future of a call from there on is not put in the table, so it lives only while the program holds it.
A replay's earlier calls get their replies as before. Dropping unused futures at a checkpoint was not built: a late reply could not be told from one that comes before its call is replayed.

Such a future [says so when it is passed on](forwarded-calls-to-a-halted-object-fill-the-heap.md). Left: a shard keeps an entry for one that is never filled for another reason, such as a deadlock.

**Test.** `HaltedReceiverTest`, in one shard and in three, and with a replay.

**Cost.** One more kind of note between shards, sent only by halted objects, and a comparison in each call that has a future. Not measured.
