# One deep queue loosened every other for good

**Found by** an independent review.

**How it showed.** A run whose first phase needed one queue of 24 MB ran out of memory in its second, which alone had finished.

**Cause.** Each stall doubled one slack for the whole run, which every channel added to its credit, and which never fell.

**Fix.** A stall gives an `Overdraft` only to the senders that it finds past their credit: twice what each has overrun. It is for all of
a sender's channels together, so one that goes on to feed forty others can't queue that much for each. It is in the checkpoint, and a
shard that is restored from the checkpoint that showed the stall widens it again. It lapses after eight commits without use, and the next
stall brings all of it back.

By reasoning, more credit for the held channel alone would be too slow: a sender that must write to thirty others before any serves
it would stall thirty times, and again in each round.

Left as it was: a stall can't tell which of the held senders the run is waiting for, so it widens them all, as the reference does.

**Test.** `OpenMemoryBugsTest.oneDeepQueueLeavesTheOthersBounded`; `FlowControlTest` and `OverdraftTest` for the new parts.

**Cost.** Senders that need deep queues one after another each stall the run a few times, where the first used to do so for all. An
image holds the overdrafts. `Course.slackWords` is 0 unless the last commit found a stall.
