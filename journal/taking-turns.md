# Objects that take turns, and short rounds

**Problem.** A few objects each got a shard of their own. When they took turns, every request was a batch, a log entry, a trace, two queues and the waking of a
thread. `rally`, a call and its reply, took 6 µs a turn on one node. `ring` on three nodes took 12.8 s for a million turns, and had done a tenth of them after 6 s.
`auction`, in which 400 bidders mark 32 markets in every round, took 15 s for 500 rounds on eight nodes, and the reference 2.6. These are from the shared VM under load.

## Options

Only the last was built, so the others are judged by reasoning.

1. *Put such objects in one shard.* That is the fastest, but the graph of an arbiter and its clients is also that of a master and its workers, and a shard is never split.
2. *Rehearse the program at submission,* to tell those apart. It sees only the beginning, runs the program in the client, and a wrong guess could fail a run for lack of memory.
3. *Make a batch cheap.* Its cost is spread over a dozen parts that each have a purpose, so we expected half at best.
4. **Fuse shards for the length of a slice** (`FusedSlice`). A worker whose shard has run dry goes on with the idle shards that it has just sent something, if their turns have lately
   been shorter than a wake-up. From the second request on, words go straight from outbox to inbox (`Shortcut`). They are still sent in a batch, 4,096 words or a slice later, and the receiver drops them
   by position, as it drops a replay's. So logs, checkpoints and moves know nothing of it, and the guess is made afresh in every slice.

Requests that carry futures still go in batches, though on the same worker. The placer counts each shortcut as the batch that it saved, or it would see no reason to keep the shards together.

**Dropped on the way.** At first a shard with long turns could join too, if nobody else was ready. It would then have held the others for a whole slice, and so serialised a
pipeline. Now it is handed the worker after they have been let go.

## Where they start

The placer gathers a run that waits after 2.2 s at best, and a short run is over by then. A small sparse graph now starts on one node if that has about a core for each object that can be
busy, and a ring counts by its tokens (`Colocation`). A wrong guess costs under half of the cores until the placer acts. The deal is unchanged, so a run that fills that node is still parted.

**Wrong guess.** We expected a fused turn to cost about as much as one within a shard. It costs 0.55 to 0.7 µs, so `ring` took 3.1 s on one core, in 6 shards, and 7.6 s on 32 cores, in 16. A ring
with one token is now cut into six shards however many cores there are. **The price** is that a ring which the wiring starts with one request, but which is really a pipeline, can use only six cores on one node.

The profile of a fused turn of `rally` is flat: 36% is serving, which includes the future and the suspended frame, 24% the shortcut and its hash, and the rest the clock, the trace and changing shards.

### Rings on one core

That rule left every ring spread on nodes of one core, and its children's shards spread on any. [An audit](auditing-the-promises.md#at-0c372cd) of 50 such nodes lost 43 of its 90 s before the placer had gathered a ring of 24 stations and 300 shards.
A ring with up to three tokens now starts with all its shards on one node, if they are at most 1,000. Runs choose that node by the hash of their state, since several rings would otherwise share the first. The placer, which has
never seen such a run cross, begins by taking a hop to cost 5 ms. With nothing, it would spread the ring as soon as it looked.

**The price** is that a ring whose stations or children compute for long has one node for its first 10 s. A ring with more tokens, or on more than about 160 cores, starts as before.

**Wrong guess.** We expected the 300 shards to be most of the gathered ring's cost. On one core of a loaded machine, once each, it took 18.6 s in 300 shards, 16.6 in 150, 16.7 in 100 and 13.4 in 50, so their number stayed.

**Left.** A node that is still loading the program shows load and no ties. In the audit that took over 10 s, and the placer moved some of the ring's shards away for 8 s.

## Measured

[The latest figures](earlier-figures.md#other-shapes-of-program) are three runs each on the quiet VM, at `558484af`. Three nodes take at most 1.34 times as long as one, and Idem at most 0.74 of
Pekko's time. But **eight cores are slower than one,** in eight pairs of nine: by up to 13% for `rally`, 19% for `ring` and 25% for `arbiter`. That is at most 0.8 s of runs that take 2 to 4. It is a fixed cost. For `arbiter` with 1,000, 120,000 and 480,000 rounds, eight cores took 0.2, 0.7 and 0.4 s longer than one, and used 2 to 4 core-seconds more (once each, on the shared VM).
The collector's pauses were the same, 131 ms against 148, but the node touched 280 MiB more, since its young generation grows with its cores. With that held at a one-core node's 192 MiB, eight cores
took 3.0 and 3.1 s, against 3.4 and 4.0 as they are, and 3.6 and 4.1 for one core. So it would take a young generation that starts small and grows with the rate of allocation. Busy runs need the large one.

The load had hidden that in the first figures. They are seconds, with the check, on the shared VM at a load of 40 to 50. Each is the worst of three runs, or for `arbiter` the only one before the load rose, and every byte was right. Pekko ran in one JVM with the settings
of the main job, and its times vary twofold.

| | rounds | plain loop | one core | eight cores | three nodes | Pekko, at best |
| --- | --- | --- | --- | --- | --- | --- |
| `rally` | 1,000,000 | 0.07 | 4.2 | 4.2 | 5.0 | 9.0 |
| `ring` | 200,000 | 0.10 | 3.6 | 3.7 | 3.5 | 9.7 |
| `arbiter` | 120,000 | 0.07 | 4.8 | 4.1 | 5.3 | 7.4 |

With one market, 5,000 rounds of `auction` took 8.0, 8.4 and 11.2 s on eight nodes, and 13.8, 10.2 and 12.4 on the reference.

`medium` on three one-core nodes then took 117 to 124 core-seconds, against 115 to 120 before, and was the slower in each of three pairs. So a fusion now begins only if no other shard is waiting for a worker. The
table is from before that change.

## Short rounds

Each link needs a batch in every round, so `Grain` now also chooses large shards where that saves many links. For `auction` on 32 cores it makes 32 shards in place of 192.

**The target of the reference's time is missed** where every sender marks many merges. 3,000 rounds of `auction` take 11.7 to 14.6 s on eight nodes of the quiet VM, and 6.9 to 7.1 s on the reference. With one market it is met, at 6.4 to 7.1 s against 7.3 to 8.3.
An earlier single run with 32 markets had taken 21.1 s. A round has 12,800 marks,
and each is a segment of its own. On one node, 27% of the time went on writing those, 21% on taking them in, 17% on the calls of `mark` and 14% on the merges' trees. The hottest lines are those that first touch an outbox or an inbox, so we
take it to be cache misses. Eight JVMs also compile the same code eight times.

**What would be needed** (reasoning). Marks should cost by the link, and not by the channel: a shard would send each merge the least mark of all its senders, and the merge's tree would have one entrant for
each shard that has no request queued. Marks would then have to leave the channels' streams and hashes, since how they are combined depends on timing.
