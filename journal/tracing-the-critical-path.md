# Tracing the critical path

## The problem
On 600 machines no node was full, and under faults 253 of 315 s went on waits of over a second. Profiles and `idem status`
say what is busy, but not what a result waited for, so each of those waits had to be explained from hundreds of logs. The
nodes that matter most are the ones that were killed.

## Options
Only the last was built. The case against the others is reasoning.

| Option | Why not |
| --- | --- |
| Every node logs events, and a tool joins them | It needs clocks that agree, and files from machines that may be gone. |
| Batches carry a pointer to their cause, and the path is walked back through rings on the nodes | It is exact and takes fewer bytes. But a walk costs packets, and ends at the first node that was killed. |
| **Batches carry a bounded summary of their own history** | Short waits lose their names. |

## Decisions
- **A cause belongs to an object, not a shard.** A shard often has work that nobody waits for, which would hide the arrival
  that mattered. Waking an object already runs a callback, so this costs a store for each wait and nothing for a request.
- **A chain ends at a result.** In `catloss` each result leads to one two periods later, so eight spans cover most of a
  loop. Taking only the time since the previous result would always show the second half of that loop. The whole path is
  found by following results backwards. A result that a replay publishes again is kept too, or a recovery of the publisher would drop out.
- **One clock, pushed forward by packets.** Differences of local clocks can't time a hop. With a Lamport-like clock every
  chain adds up exactly, and the error is confined to which direction of a link is charged.
- **A recovery starts a new chain.** The logs that a restored shard is sent carry chains from before its checkpoint.
  Following them would blame the recovery for seconds in which the run went on normally.
- **The control group keeps the traces,** in the entry that saves the result, so they need no protocol of their own.

## What went wrong
- The trace's readings of the clock took simulated time, and changed the schedules of tests that have nothing to do with it.
  The simulator now hands it a clock that is free to read.
- Spans were first laid end to end. With sampling ahead, the path stayed in one backlogged shard for 56 s, and appeared as
  30 s of waiting for a core followed by 25 s of tasks, so the last 20 results seemed to be all tasks. A span now says over
  which stay it was spread. Its wait for a core is now put down to tasks, as far as its node ran any meanwhile.
- A node that a move had emptied was taken for a lost one. A shard that was prefetched now counts as moved.
- A simulated worker's clock runs ahead of the packets that it sends, so the run's clock gained about 5% there. Within five
  laps, half of a planted one-way delay had moved to the way back. Real clocks drift a thousand times less.

## The price
One run of a hundredth of `night`, on six one-core node processes of a busy machine:

| | |
| --- | --- |
| Samples of Java code in the trace or its hooks | 124 of 35,692, or 0.35% |
| Bytes added to a batch between nodes, its header's time included | 61 to 81, by node |
| Those, as a share of all such batches' bytes | 0.5% |
| Packets added | none |

Batches are smaller on more nodes, so the share will be larger there. That has not been measured.

## Slow nodes and withheld results
On 499 machines the trace blamed 30 s on a failover. The group had been publishing all that time, but its results were withheld, and their traces were lost with it. A failover counted from the last saved result.

A loss now records when the coordinator last heard from the node, and the time before that is `lost_trace`. The coordinator also notes each slow node and each stretch of withheld results in the ledger (`TraceKeeper`), since the hosts that trace the path know of neither.
A stretch is noted when it ends, and each time that it has doubled, so a long one shows while it lasts and costs few entries. One under 0.2 s is not noted.

We rejected a kind of wait for withheld results. Objects run on meanwhile, so that time is not on the path, and the kinds would no longer add up.
