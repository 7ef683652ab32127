# One object in a long call stopped all of a run's saves after any kill

**Found by** a tester of the engine. It came with [the gate on results](replay-misleads-other-shards.md), and is fixed in part.

**How it showed.** One object published all the time, and another, which exchanged nothing with it, was in a `LongStream.reduce` of hours. After a node with only idle
objects was killed, no result was saved any more, and `status` spoke only of checkpoints.

**Cause.** The gate needs the agreement of every shard, and a shard gave that only at the end of a slice. One in a call that can't be suspended does not even see the new owners.

**Fix.** `ShardRunner` notes the incarnation behind each batch, parcel and shortcut before the shard can take it, so mail that waits counts too. It adds the senders and homes
that a restored checkpoint has anything of. Once a shard has kept its worker for a second without taking mail, its host answers for it, provided that none of those
has been replaced and nobody has sent it a value's hash to compare. Such a shard has nothing to compare, and whatever comes later from a replaced incarnation is behind the new owners
in its mail, and so is dropped. A value that a surviving shard passed on to it is compared by way of that shard's own hash. Its saved results are counted as before.

`status` and the leader's log now say when results have been withheld for 20 s.

What is left is time, never a wrong result. Saving still waits for the call to return in these cases:

- The shard has ever had a batch or a value from an incarnation that has been replaced, even one that it has since agreed with. Its inboxes can't be read while it runs,
  and not to wait for them could save results of two histories.
- A replay needs words, a value or a receipt from it, or it has yet to hear that one of its results is saved.
- Other shards that have something to compare [can't get a core](lost-shard-goes-to-a-node-in-a-long-call.md) because of it.

Two ways to narrow the first case were considered, and neither was built. The host could compare a replay's words itself, but that is a second copy of each inbox's position and hash, kept outside the shard, and
it would have to be as right as the first. Or a shard that has agreed could forget the replaced sources, but the host reads that set from another thread, and a source that it missed would open the gate wrongly.
The first would also have to ack the replay's batches, give it credit, and exchange marks with senders that start level. Since no epoch commits during the call, a run would still stop once its logs were full.

**Test.** `LongCallTest`. Its first case saved nothing without the fix. The second shows that the gate still holds for a shard with words to compare, and that the run says so.
The third is the open part. In `BystanderTest` the replay differs, and nothing of it is saved, wherever the trace of the first execution is. Two of its cases fail if the host answers for every shard in a long call.

**Cost.** A lookup in a set for each batch and parcel, which was not measured. No packet, format or reading of the clock changed, but for earlier reports from a host with such a shard.
