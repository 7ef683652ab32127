# A replay arrived all at once, whatever the credit

**Found by** our own measurements of [spilled logs](../spilling-the-logs.md), in which 1.4 GB were once queued on one node.

**How it showed.** In the simulator, sixteen sources had each sent a MiB to one sink, which was then lost. Its next node was sent all of that at once.

**Cause.** Credit holds back a sender's objects, and not its log. A link's window reopened as soon as its batches had been queued.

**Fix.** A probe now says where the replay ends, and an ack how many bytes of it may be on their way. That room starts at 32 KiB, and grows by what has come. `ReplayPacer` notes the inboxes that a log has filled beyond
their credit. The links with such inboxes share what is left of a sixteenth of the node's heap, and stop when nothing is. The batches in a restored sender's checkpoint are paced in the same way.

A link's batches were first sent as credit allowed, so serving those that have come mostly makes room for the next. That is not so after an overdraft or a very large request, or while the shard waits for a commit,
which waits for the replay. So at each tick in which no deep queue has moved, the links get more slack, which triples in a second. No log is held for good, and pacing changes no history.

Two simpler forms did not pass the test, which allows 3.2 MB. Only stopping and starting the links, at an eighth of the heap, peaked at 4.8 MB, since their rooms had doubled by then. Sharing what was left of that eighth just missed.

**Left at first,** as the open bug `waiting-replay-ignores-credit`. A shard that served nothing for over about five seconds was still sent all its logs.
To stop the slack at what the senders once had would hold the logs for good if the shard waits for another that waits for a commit, since that commit waits for the logs. A shard can't see that, so the slack was left to grow.
By reasoning, the large values of futures are not counted either, since they are in no queue.

**An attempt at it was undone.** The slack grew only while the shard had no object that could run. The open case then passed, with a peak of 2.0 MB in place of 29.1. But no epoch committed for the 30 s in which the receiver computed,
where otherwise fourteen did. A computation need not end, so that would stop a sound run's commits for good. The held batches would have to be in their senders' checkpoints, and their hashes compared without them, which changes the protocol.

**The second fix** bounds that wait. A log goes beyond its credit because the earlier incarnation served it, so whatever the replay is computing did end, and took no longer than that incarnation ran after its checkpoint.
Each sender knows about how long that was, and its probes say so. For twice that *span* the slack grows only while no object can run, and only up to the shard's budget for queues. After that it grows as before, so no log is held for good.
A span is the longest of the lives since the last commit, and not their sum, so repeated losses don't lengthen it.

| the fullest node during the replay, where it held 1.6 MB before | before | now |
| --- | --- | --- |
| The receiver computes for 30 s | 29.1 MB | under 3.2 MB |
| It waits for a long task | 29.2 MB | 3.9 MB |

To send the proof itself, as how far each channel had been served, was weighed and not built. Every credit would be longer, and the proof would have to overtake the log that is held.
A replay on a machine that is over twice as slow is still sent the rest of its logs in the end. On a node with long queues, no epoch commits while a replay repeats its computation, and a log that was written on a large overdraft waits for two spans.

**Test.** `OpenMemoryBugsTest.aReplayIsHeldToItsCredit` failed without the first fix, and the two cases after it without the second. `FlowControlTest.aLogThatWasWrittenOnAnOverdraftIsReplayedThoughQueuesAreLong` is stuck if the slack does not grow.

**Cost.** Probes and acks are 8 and 4 bytes longer, so the protocol changed, and no stored format did. A replay takes five more round trips to reach a window of 1 MiB. A commit waits for a replay that is held, and a log that
must overrun its credit on a full node stands still for up to a few seconds. None of that was measured.
