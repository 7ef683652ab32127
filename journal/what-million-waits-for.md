# What a million policies' hops wait for

**Problem.** Hops were 110 s of the 254 on the critical path of [the second run on 64 machines](million-on-64.md#second-run), which took 267 s against a target of 180.

**Finding.** They wait for bytes. A node sent and received 130 to 170 MB/s in every variant that we ran, in bursts, and each period ends with the slowest link.
The remedies below brought one whole run to **225 s**, and a later part of one to a pace of about 160. Each figure is one run, on VMs whose hosts stole up to 38% of the time from a few of them.

## Where the bytes were
A model put the real input's requests through the real partition and placer. It took 10.5 bytes for an assessment, which is an estimate, and 18.7 for a claim. These are MB a period on 64 nodes.
The last column is the busiest link's, averaged over three minutes of the standard losses.

| | all links, at the start | the busiest |
| --- | --- | --- |
| policies with their regions, as before | 2,242 | 59 |
| that, and housing by bytes too | 2,242 | 54 |
| policies with their books | 1,617 | 90 |
| that, and housing by bytes too | 1,617 | 64 |
| and the perils on different nodes | 1,623 | 55 |
| and cuts that move by a quarter of a shard to spare a book | 1,614 | 52 |
| and 256 shards of regions, not 128 | 1,614 | 46 |

The group alone takes 42. A checkpoint stored 3 to 5 GB, three times over, which is as much as seven periods.

**A wrong guess, or half of one.** In the first 30 s, 70% of the hops' time was on the way to the three next nodes, which held the sender's checkpoints. But neighbouring shards were dealt to those nodes too, and large regions were cut across them.

## First series
**Question.** On 32 machines of eight cores, with half the policies, what does each of these gain: more holders for a node's checkpoints, policies in their books' shards, Cubic in place of BBR, and rare checkpoints?

At `bff0ee2e`, without faults, for 34 s. The first three rows build on each other, and the last two each on the third.

| | seconds a period, from the first result | over the first 20 or so |
| --- | --- | --- |
| as it was | 0.33 | 0.28 |
| eight copysets for each node, and housing by bytes | 0.31 | 0.22 |
| **policies in their books' shards** | 0.26 | 0.18 |
| Cubic | 0.26 until it stalled | 0.19 |
| rests of 12 s | 0.26 | 0.15 |

Three things spoilt the early pace. Under faults the same build saved nothing for 40 s, and failed nodes over that no fault had struck.

| what we saw | cause | remedy |
| --- | --- | --- |
| The largest book's node stood still for 1.3 to 1.7 s, again and again. | We infer collections that grew the heap beyond the 6 GiB which was touched at the start. A first touch took 2.5 s a GiB on a like VM. | A machine touches two thirds of its heap, up to 16 GiB. No collection in the next series took 0.3 s. |
| A move of that book took 10 s. | It was sent all its claims since the last commit again, over one connection. | A move's price counts those bytes. |
| Relieving its node made it slower. | The shards that left were its own policies. | Shards whose bytes mostly stay on their node do not leave. |

A link's window also grew from 1 MiB to 4 on such nodes, and rests between checkpoints are now 6 s whatever the cores. Neither was timed alone.

**Copysets have a price.** By arithmetic, a cut of six random nodes in 64 now hides all copies of some lost shard's layer about one time in 80, where it was one in 600. The run then waits for the cut to end.

## Second series
**Question.** With those remedies, which cut is faster under the standard faults on 64 machines?

At `dbafd3ef`, through the first six faults, a period took **0.41 s** with policies in their books' shards, and 0.46 with their regions. The path went through a few crowded links, above all the group's after it had failed over to a full node.
Seven rounds of moves evened cores that were a quarter busy, and each stopped the run for about a second.

## Third series
**Question.** With checkpoints at the trough of what waiting objects hold, and moves that respect the links, does the whole run take under 180 s? What does the trough gain alone?

**No: the last result came after 224.8 s** at `a263836b`, with the right bytes. The client was stopped 5 s later, and the run had not yet ended, since a fault had struck while it gathered its outcome.

| seconds | before | now |
| --- | --- | --- |
| until the run is accepted | 13 | 16 |
| hops | 110 | 69 |
| replays | 32 | 37, of which regions 20 and perils 7 |
| failovers and fetches | 36 | 19 |
| running, messages, and waiting for a core | 67 | 75 |

**The trough's gain is not shown.** The first two checkpoints stored 3.1 and 3.2 GiB, and later ones 3.8 to 5.6, against 3.2 to 5.2 in the second series. The run without it met a slow machine, and says nothing.
In the simulator it takes a checkpoint from 470 KB to 194.

### What we changed afterwards, by reasoning alone
- **Slow machines were never relieved.** Five of them were about 35 s of the path. [The rule](the-slowest-machine.md#relieving-a-bottleneck) counted no wait as over 60 ms, which is a seventh of a period here.
  We replayed others over four recorded paths. With waits of up to 450 ms and 6 s of memory, a share of 25% named twelve nodes in the whole run, which were another 43 s of its path before their leaders fell. A share of 35% named five, with 26 s.
  It is now 28%, and such a node keeps its lightest shards, since regions are what fills its link.
- **There were over twenty rounds of moves.** Those that even the cores now come 20 s apart, and only a node with a heavy hub sheds shards for its link's sake.
- **Regions have 256 shards, not 171,** which should take a third off their replays, for half as many links again.

## Fourth series
**Question.** Relief of slow machines, rarer moves and smaller regions were chosen by reasoning alone. Do they save more than the third series' 255 results in the first 120 s, or should they go before the final runs?

**They stay.** At `3d692c3b` a run saved **299 results in 122 s** from its launch, where the third series had 222; the 255 were counted from acceptance. We stopped it there, so its bytes were not checked.
A period took 0.36 s with the faults, which would make the whole 160 s. But the third series slowed by a quarter in its second half, and these were other machines, whose client was 4 s quicker. The three changes were not timed apart.
Of the path's 114 s, hops were 37, replays 14, and failovers and fetches 9. The longest wait was 4.4 s.

## What is left
1. The busiest peril sends 770,000 strikes a period from one core, which took 0.2 s, and up to 0.8 on a slow machine. Its replay took 4.7 s.
2. A checkpoint takes 2 to 7 s to commit, so the next fault often meets it. At five stalls the last commit was 3 to 13 s old.
3. A replay sends all its output again, though receivers need only its hash.
4. A new leader forgets which nodes were relieved.

## The long hops of small machines
On 499 one-core machines, 77 of the 78 hops of over 0.15 s ended by 0.403 s, so a timer ends them. On 64 machines we sampled the kernel's view of every connection four times a second, and caught six stalls on the 36 that we read.
Each had one segment that was sent and not acknowledged, with room in its window, and none was being sent again. So the wait is below our TCP, in the tunnel or the VM. Cubic had such hops too.

A ninth of `night` took 19.2 s there with rests of 30 s, and 23.1 with the usual 6 s and Cubic, both without faults. Each checkpoint shows as a dip of under a second. We did not weigh that under faults, so the rest stays.
