# Saving what no replay has influenced

**Problem.** After any recovery the gate withheld every result of the run until all replays had agreed. [A long call](bugs/long-call-stops-all-saves-after-a-kill.md) in a witness, or [a shard that was lost again and again](bugs/overloaded-replays-never-catch-up.md), therefore stopped all saves for good.
An earlier attempt let the shards that had never been replaced save, and saved results of two histories, since a survivor serves what a replay sends it.

## The design
Each shard has one number, its *taint*. It begins as the epoch of the shard's last start that was no handover. Every batch and every batch of values carries its sender's taint, and a shard that takes something new raises its own to that.
A result has the taint that its shard had when it was published. The closed gate admits it if that is no later than the epoch for which the gate last opened.

We had [rejected this](a-local-gate.md#rejected) as a way to shorten the main job's waits, which it does not, and had feared that the number must pass through tasks and checkpoints. It need not. These are all the ways by which anything enters a shard:

| way | raises the taint |
| --- | --- |
| A segment of requests, replies or marks with any new word | Yes (`BatchReceiver.apply`). |
| Words that are dropped as repeats | No. The shard keeps what it had. |
| Futures that a batch mentions, and the notes of a halt or of a channel's end | Yes, new or not. |
| Credit, pins, sightings, marks and receipts | No. They change when an object runs, and the program alone decides what it serves. |
| A batch of values, from a home or from a node's copy, small or large | Yes (`Subscriptions.receive`). The copies keep the home's taint. |
| A shortcut within a fused slice | Yes, before any word is copied. |
| A lent or remembered task's result | No. A task holds no future or reference, so its result is a function of the shard's own argument. |
| An image | Yes, and before the image's batches are sent again. That matters only for a handover, since any other start has a later epoch of its own. |

## Why it is safe
Say the gate last opened for the owners of epoch *a*. At that moment the live incarnations, and all results saved until then, were of one history H.

1. Take the events, of those incarnations and of the ones that they were handed over to, whose taint is at most *a*. Taints only rise, so on each shard these are a prefix of what it did.
2. Whatever such an event took from another shard was sent with a taint of at most *a*, and so by one of these events. An incarnation from before *a* is fenced off, since every host had seen those owners when it agreed.
3. So the events are closed under causality, and each shard has only one line of incarnations among them. They are a consistent cut of one execution that goes on from H, and no replay takes part in it. Any results of theirs are of one history with those saved before.
4. Such a result is, once saved, a trace like any other. If its shard lives, its inboxes and sightings hold all that the result depends on, and the gate does not open before the replays have agreed with those. If its shard is lost, the next incarnation must publish it again before the counts add up.

A coordinator that knows only an earlier opening admits a subset of these results. A new leader knows none, and admits only the taint of the first placement until a publisher tells it more.

## What else had to change
- **The counts.** The gate opens when the hosts' counts of saved results add up to the ledger's. With shards that keep saving, the hosts always trail, so it might never open. The counts are now for each shard, and the coordinator raises one itself as it sees a report saved, [even in part](bugs/gate-stays-shut-behind-a-slow-twin.md).
- **Offering again.** A shard offered all its withheld results again whenever the ledger had grown, which is now all the time. Results that passed the closed gate don't count for that.
- **Reports** end where the taint changes. Otherwise an early result would be withheld with a later one, and offered again without end.

## Tests
`TaintTest` has a replay that differs while its only witness is out of touch. The difference reaches a survivor by way of a third shard: in a request, as a small or a large value, before that survivor is handed over, after three earlier losses that all had agreed with,
before the replay is lost in turn, and before an election. In each case an unrelated ticker's results are saved, and the survivor's is not. With the one call that raises the taint left out, each saves two histories.
**The shortcut has no such test.** A slice's first words to a shard go in a batch, which carries the taint anyway, and we found no schedule in which the sender's taint rises later in the same fusion.

Tests that had used an unrelated publisher to see whether the gate was shut now restart that publisher too, or have it depend on a second replay.

## Cost
Four bytes in each batch's header and in each batch of values, and a comparison for each. `bench/run flood --nodes 4 --seed 1` took 23.6, 25.1 and 23.2 s at `b8dbf1530`, which has other fixes too, in turn with 37.4, 24.7 and 22.9 s at `20248b487`, on a quiet machine of 32 cores. So no cost shows.

## Not built
- **Asking only witnesses.** The open test's long call is a witness, and in the other test the lost shard itself never agrees. So [that design](a-local-gate.md#who-is-asked) would have fixed neither.
- **A gate for each recovery.** A lost shard's words may have gone on through a shard that is lost too, which then can't say so. Each shard would need the set of all shards in its causal past, and the ledger one for each saved result. In a connected program those sets are full at once.
- **Comparing for a shard in a long call.** Its host would have to read inboxes that the running thread may rehash, parse batches, and give credit. A replay that needs the shard's replies would wait all the same.
- **Restarting the shard in the long call.** That needs no new protocol, but throws away a call of perhaps hours to save results sooner, and the next kill would do so again.
