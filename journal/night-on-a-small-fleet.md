# `night` on 64 rented machines, some of them sick

**Questions that one machine can't answer.** Processes on one machine share its processor and have no tunnels, so they say nothing of these:

1. Does [the rating](one-rating.md) find the sick machines of a rented fleet, and does it leave the well ones alone, whose processors differ twofold?
2. What do the standard faults and sick machines cost a run there, against the release `505b6631` on the same machines?
3. How many packets and bytes does a node send, and what share of its core do they take?

Sixty-four one-core machines with a ninth of `night` give each the work that one of 600 has, and are the smallest fleet in which frames pass through a grid. They can't show what a large cluster costs its leader.

## The first fleet
These were one-core VMs with AVX-512 and TLS, round trips of 2 ms plus up to 3 ms, and an eight-core client. The harness's scalar sample took 1.5 to 4.6 ns on them, and 2.6 on the median machine. Each run had new nodes and a new cluster's folder, and ran `night --seed 1 --every 9`.
The build was `759f1aef`, which has the mended rating and nothing else of the plan. Each row is one run, in this order.

| run | build | total | first result | longest wait | end known after | idle |
| --- | --- | --- | --- | --- | --- | --- |
| no faults | `759f1aef` | 34.6 s | 5.2 s | 0.8 s | 1.7 s | 14% |
| standard faults and sick machines | `759f1aef` | 79.5 | 12.9 | 4.6 | 4.4 | 45% |
| the same | `505b6631` | 202 of 402 results at 116 s | | | | |
| the same, with other victims | `759f1aef` | 80.0 | 7.1 | 8.1 | 4.3 | 49% |
| standard faults alone | `759f1aef` | 47.9 | 4.8 | 3.8 | 1.1 | 32% |
| no faults | `505b6631` | 30.2 | 4.3 | 1.1 | 2.5 | 8% |

- **The rating works on rented cores,** in that the run now ends. But it takes 2.3 times as long as without trouble, against a target of 1.25. Each fault costs about 2 s and the cut 4, and each set of newly sick machines 3 to 4.
- **The run without faults was slower than the release's.** It wrote 152 KB for each result on the mean machine, against 88.
- **Packets are not the limit at this size.** A machine sent 33 for each result, with 430 KB. The kernel and the tunnels took 15% of a core, and the network thread 6%.

## The second fleet
**Questions.** What do the handover, the gate of one round, the quicker verdicts and the replacement of slow voters gain on such machines? Is the run without faults as fast as the release's again? And are four runs at once, on nodes of their own, faster than in turn?

This was another fleet of the same kind, with AVX-512, whose samples we did not time. The build was `bb314d0d`. Each row is one run, in this order, and every run gave the bytes of the first fleet's.

| run | build | total | first result | longest wait | end known after | idle |
| --- | --- | --- | --- | --- | --- | --- |
| standard faults and sick machines | `bb314d0d` | 62.3 s | 9.0 s | 3.2 s | 1.6 s | 37% |
| no faults | `bb314d0d` | 41.4 | 4.7 | 1.1 | 1.1 | 26% |
| standard faults and sick machines, with other victims | `bb314d0d` | 67.2 | 4.6 | 5.4 | 2.1 | 43% |
| standard faults alone | `bb314d0d` | 38.6 | 4.6 | 2.8 | 2.0 | 24% |
| no faults | `505b6631` | 33.6 | 3.8 | 1.6 | 2.3 | 15% |
| four at once, without faults | `bb314d0d` | 99.6, 117.0, 117.0, 124.5 | 10 to 17 | 3.4 | 4.2 | 7% |

- **Faults and sick machines still double the time** of the release's run without them, where the first fleet's build took 2.6 times as long. The fleets differ, so that is all that can be said of the gain, and no change was timed alone.
- **The run without faults was again slower than the release's,** and even than the one with faults. So single runs differ by a fifth here, but the sign was the same on both fleets. Two nodes were rated slow in it, whose tests took 6 and 14 times the others'. Batches for the group's node were late in being read for 6.5 s.
- **Four at once were faster than in turn:** 124.5 s, against four times 33.6 to 41.4. The machines were then 93% busy.
- **A sick leader delays the start.** The run that was accepted only after 7 s had its leader among the first sick machines. It handed over within 4 s, and the next leader probably checked the code from cold.

The two fleets cost 46 core-hours.
