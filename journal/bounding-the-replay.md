# Bounding the replay

**Problem.** `tally` served new requests 1.2 to 4.6 s after losing its ledger, depending on the moment, against a target of 5 s
for it and of 3 s for any kill. Figures here are from the shared VM, which was busy, with 5 nodes of 1 GiB unless they say
otherwise. The full series is in [performance.md](earlier-figures.md#recovery).

## Where the time went
The logs of one kill, just after a call for checkpoints, which cost 3.7 s:

| step | seconds |
| --- | --- |
| finding the loss, a new leader, and new owners | 0.2 |
| fetching and restoring 64 MiB | 0.3 |
| replaying 6.6 million requests, at the pace at which they were first served | 2.2 |
| a checkpoint in the middle of the replay, of 110 MiB instead of 66 | 0.7 |
| until the next result, and rounding | 0.3 |

`Cadence` meant to leave 1.5 s to replay, and missed that in four ways:

- It bounded only the rest between a commit and the next call. But a replay runs from one snapshot to the *next* commit, which
  adds twice the time that checkpoints take.
- No rest was shorter than 1.5 s, however cheap the checkpoints. The ledger's snapshot usually takes about 50 ms; the rest of
  half a second is storing, on cores that are otherwise idle.
- It went by the last epoch's busiest shard. That misses a shard that becomes busy, many light shards that must share a few
  surviving cores, and shards that wait for each other.
- A loss left a checkpoint overdue, so it fell into the replay, and stored all that the senders had just sent again.

## What we do now
Each host's report says how much work its shards have done since their committed checkpoints (`run/Exposure`). The coordinator
extrapolates, and calls early enough for the commit to come before any node's loss would cost 1.7 s of replay. A new leader
knows that from the first reports.

The limits on a rest follow the *stall*: the longest snapshot, or the time taken times the busiest node's load if that is more.
A rest may shrink to three stalls, and grows to at most forty. Where cores are busy, both limits are as they were. After a loss,
the next call waits 2.5 s unless memory is short. It does so only once between commits, so a series of faults still can't
undo all progress.

| | before | after |
| --- | --- | --- |
| `tally`, killed late in the cycle: seconds | 2.7 to 3.8 | 1.4 to 2.2 |
| `stencil`, 7 small nodes, 50 ms links, two neighbouring cells' nodes killed late in the cycle, once | 7.0 | 2.1 |
| `tally` without faults, side by side: seconds | 12.9, 11.0, 11.5 | 12.9, 11.1, 11.7 |
| its core-seconds | 71.9, 61.4, 63.2 | 75.0, 62.9, 66.4 |
| its epochs | 10, 9, 9 | 13, 11, 12 |
| `flood` on 8 nodes, taking turns: MiB stored | 2,637, 2,582, 2,613, 2,659 | 2,841, 2,664, 2,498, 2,390 |
| its epochs | 14, 14, 17, 14 | 15, 14, 14, 14 |
| its seconds | 26.9, 28.3, 25.1, 23.1 | 42.3, 34.2, 22.2, 26.3 |
| its core-seconds | 596, 576, 567, 579 | 714, 607, 540, 559 |

`flood` asks for its epochs to free memory, at a point where its busiest shard has about 1.5 s to replay. That is why the bound
is 1.7 s and no less. Its first two pairs of runs met loads of over 100, so their times say nothing.

**A guess that nearly went.** We reasoned that shards which wait for each other would wait again in a replay, which no count of
work shows. Three tries on `stencil` with slow links recovered in under a second even with the old cadence, and we were about to
drop the rule that idle cores shorten the rest. Probably those kills took no two neighbours, and a lone shard finds all its input
in its senders' logs. The fourth try is in the table. The rule doubles that run's epochs.

**Not built.** Storing a large layer in parallel pieces would shorten the time taken, but by our estimate gain only 0.2 s.
Collections of about 200 ms, which seem to copy a layer into memory that was never touched, are most of a checkpoint's stall in
`tally`. Recycled buffers would avoid them, but a trailing upload still reads a layer after its commit.

## Weak
All of this is reasoning only.

- The bound gives way to the cost. A busy shard whose checkpoint takes over about 0.7 s has more to replay, and its restore
  grows with its state as well. The first epoch is called after 1.5 s whatever happens.
- A shard that suddenly becomes busy can overshoot by a report's gap plus the time that checkpoints take. Large clusters report
  less often.
- A second loss, just after the first one's replay, can have up to 3 s to replay.
- A replay on a slower or more crowded node takes longer than the work first did.
- Clusters of two or three busy nodes now take checkpoints more often, since few cores would be left to replay.
