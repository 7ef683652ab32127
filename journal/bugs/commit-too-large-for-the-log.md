# A commit that was too large for the log

**Found by.** An independent review.

**How it showed.** On nodes with 8,400 cores between them, `hello` saved its result and never ended. Nothing was logged.

**Cause.** A run got six shards for each core, with no limit. One entry names a layer of every shard, an entry may have 4 MiB, and
the coordinator proposed the refused entry again for ever. The model of Ratis had no such limit, so no simulated run could meet
it.

**Fix.** A run gets at most 8,192 ordinary shards. That alone bounds nothing, since a shard may list over 30 layers. So a command
of a run, or a `Restore`, that the log refuses is committed in pieces of 1 MiB (`Term.commitLarge`). The ledger holds them, and
applies the entry with the last (`Pieces`). A command of over 64 MiB fails its run, and says so; no test reaches that from a run.
`ModelReplica` has the real limit.

**Test.** `SubmissionTest` (1,000 machines of 64 cores), `PartialEntriesTest` (a commit of 10,000 shards with 32 layers each, with a
snapshot after every piece; `Reassign` and `Fail`), and `LargeEntryTest` on real Ratis.

**Cost.** A run is cut more coarsely from about 1,400 cores on, and its objects use at most about 8,200 cores; tasks can still be
lent to the rest. That was not measured. There is a new kind of entry, and a new field in the ledger.
