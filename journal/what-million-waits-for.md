# What a million policies' hops wait for

**Problem.** Hops were 110 s of the 254 on the critical path of [the second run on 64 machines](million-on-64.md#second-run).

## First series
**Question.** On 32 machines of eight cores, with half the policies, what does each of these gain alone: more holders for a node's checkpoints, policies in their books' shards, Cubic in place of BBR, and rare checkpoints?
What does the kernel say of a connection that has bytes queued? And on 64 machines of one core, what does it say of one that stalls for 0.3 s?

## Second series
**Question.** With the heap touched beforehand, longer rests, and moves that weigh bytes, which cut is faster under the standard faults on 64 machines? Are the remaining stalls collections?

## Third series
**Question.** With checkpoints at the trough of what waiting objects hold, and moves that respect the links, does the whole run take under 180 s? What does the trough gain alone?
And on 64 machines of one core, is a rest of 12 s better than one of 6 under faults?
