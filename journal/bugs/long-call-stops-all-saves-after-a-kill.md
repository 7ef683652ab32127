# One object in a long call stopped all of a run's saves after any kill

**Found by** a tester of the engine. It came with [the gate on results](replay-misleads-other-shards.md), and was fixed in three steps. The last is [at the end](#taints), and what is left has [its own page](replays-wait-for-the-slowest.md).

**How it showed.** One object published all the time, and another, which exchanged nothing with it, was in a `LongStream.reduce` of hours. After a node with only idle
objects was killed, no result was saved any more, and `status` spoke only of checkpoints.

**Cause.** The gate needs the agreement of every shard, and a shard gave that only at the end of a slice. One in a call that can't be suspended does not even see the new owners.

**Fix.** `ShardRunner` notes the incarnation behind each batch, parcel and shortcut before the shard can take it, so mail that waits counts too. It adds the senders and homes
that a restored checkpoint has anything of. Once a shard has kept its worker for a second without taking mail, its host answers for it, provided that none of those
has been replaced and nobody has sent it a value's hash to compare. Such a shard has nothing to compare, and whatever comes later from a replaced incarnation is behind the new owners
in its mail, and so is dropped. A value that a surviving shard passed on to it is compared by way of that shard's own hash. Its saved results are counted as before.

`status` and the leader's log now say when results have been withheld for 20 s.

What is left is time, never a wrong result. Saving still waits for the call to return in these cases:

- The shard has had a batch or a value from an incarnation that is replaced during the call, or just before it. Its inboxes can't be read while it runs,
  and not to wait for them could save results of two histories.
- A replay needs words, a value or a receipt from it, or it has yet to hear that one of its results is saved.
- Other shards that have something to compare [can't get a core](lost-shard-goes-to-a-node-in-a-long-call.md) because of it.

At first, one move of a sender at any earlier time made every later kill stop all saves. Now a shard notes the latest change of owners after which it has agreed with every replay, and has dropped the hashes of all values that it had seen by then.
Its host overlooks the sources whose owners are no newer than that. The values matter since a replaced shard may have passed on one whose home is lost only later.

The rest of the first case was designed twice, and not built. The host could compare a replay's words itself, but that is a second copy of each inbox's position and hash, and it would have to ack the replay's batches, give it credit, and exchange marks.
Or the host could send the marks and let the sender compare, but the old incarnation's batches that wait in the mail are in no inbox yet, and the sender may be past the mark. A mistake in either saves results of two histories.
Since no epoch commits during the call, a run would still stop once its logs were full.

[Letting the shards that were never replaced save](overloaded-replays-never-catch-up.md) was built, and undone. The open case passed with it, but results of two histories were saved.

**Test.** `LongCallTest`. Its first case saved nothing without the fix. The second shows that the gate still holds for a shard with words to compare, and that the run says so.
The third is the open part. `aCallerThatWasReplacedAndHadCaughtUpBeforeTheCallHoldsUpNoResult` fails without the second fix. In `BystanderTest` the replay differs, and nothing of it is saved, wherever the trace of the first execution is. Two of its cases fail if the host answers for every shard in a long call.

**Cost.** A lookup in a set for each batch and parcel, which was not measured. No packet, format or reading of the clock changed, but for earlier reports from a host with such a shard.

## Taints
The gate now [withholds only the results that a replay has influenced](../tainted-results.md). The open test, `theyAreSavedOnceItsCallerHasSentTheSameAgain`, passes with its assertion unchanged.
Two tests had asserted the opposite of the same schedule. They, and those of the host's answer, now restart the ticker as well, so its results still show whether the gate has opened.

On four real nodes, we killed one with callers of an object that was in a long stream. Over the next 50 s the release stayed at 231 results, and this build went from 324 to 1,026. `status` still said that some were withheld, which is what is left.
