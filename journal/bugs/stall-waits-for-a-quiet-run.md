# A stall of flow control lasted for as long as any other object worked

**Found by** a tester, by reading. That a kill could bring it about was an independent review's lead.

**How it showed.** In the simulator, a sender must queue 800 KB of requests before their receiver can go on. In a quiet run the receiver's result was saved after 1.6 s. Beside an unrelated object that calls itself 20,000 times, it took 21 s.
With a million calls it was not saved in a minute, and no sender got more credit.

A replay could meet such a stall where the first execution had not. Its commits fall elsewhere, so an overdraft may lapse before it is needed again. It then never
caught up, and [the gate](replay-misleads-other-shards.md) withheld all the run's results, those of the busy object too.

**Cause.** A sender got more credit only after two epochs in which nothing in the whole run had moved (`TerminationDetector`).

**Fix.** An object that can't move waits for exactly one other: its receiver, the sender that it must serve, or whoever was called for a future. So a sender that four commits have found held back
sends an `Inquiry` along those waits, for each channel whose credit it has overrun (`StallFinder`). Each step carries the position that is awaited, and the inquiry is dropped if those words or that credit have left
already, or if it meets an object that can run, or a task. If it comes back to the sender, the channel is stuck. Once the stuck channels alone have spent the sender's overdraft, that is widened as a
stall of the whole run would widen it. So the queue of a receiver that is only slow stays as it was, which more credit for any long wait would not have done.

Inquiries go from host to host, outside the links. They are in no log and no census, so they can't keep a run from seeming quiet, and the older way still undoes whatever they miss. An inquiry can only give credit, which changes no history.
Reports of every wait to the coordinator were not built, since they would grow with the objects.

What is left is time, until the run is quiet. An inquiry is given up after 4,096 steps, at the future of a call that was made to an object known to have halted, and at a name
that both a wired object and the caller's child have, if the caller still has a channel to each. `UnfollowedWaitsTest` shows the first two, and the bug stays open for them. Its case of a namesake with one channel failed until the inquiry looked at the channels.
Letting every second inquiry go twice as far, and every fourth four times, was tried and taken out. No inquiry along 2,100 relays came back within the test's minute, probably because each step there waits for a turn of another shard. By reasoning only: an inquiry follows a held sender only to the channel that stopped it, so one that passes a second sender with an overdraft may find a cycle which that sender's other receivers would have undone in time.

A sender also waits for a quiet run if its receiver will never go on (`StallFinderTest.soDoesOneWhoseReceiverWillNeverGoOn`), or if the cycle has a second sender that has overrun several channels.
The fix at first served those too, but [that filled the heap of a sound run](false-stall-runs-a-sound-run-out-of-memory.md).

**Test.** `StallBesideWorkTest` and `StallFinderTest`: five kinds of wait, three slow receivers whose senders get no more, and the replay. Without the fix, all fail that expect more credit.
Once, the schedules of three other tests were run with inquiries after every commit, whose verdicts were only noted. Of 1,238 senders that were found held by a stuck channel, all but six stayed so until a stall of the whole run was undone. Those six had overdrafts, which their other channels can give back, and which that trial did not weigh as the fix does.

**Cost.** A look at each object at a commit. A channel that has been full for four commits costs a small packet for each step, at each further commit. Each widening takes four commits. Packets changed, and no stored format did.

**A second attempt was undone.** A sender whose inquiry met a dead end, or went on for 256 steps, got more credit while its receiver's queues had room. The open cases passed.
But a tester then ran a sound run out of memory with a chain of 150 objects, since a queue's size leaves out the values of the futures that it keeps alive. The wait is the lesser harm.
