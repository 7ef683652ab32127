# Where the time goes

**Problem.** The trace shows what the last machine of each moment did, and nothing of the others. So it could not say whether a run waits because all machines are full, or because a few are late.

**Method.** Each node logs when its last object of each class has passed each key, when each future's value came, and what its workers did or waited for (`trace/Timeline`). The harness adds the kernel's counts for each thread.
`bench/machines/table` prints what follows, and [its README](../bench/machines/README.md#where-the-time-goes) says how each figure is counted. Each table is one run. The machines' clocks agree only within tens of milliseconds.

## `night` without faults, at `53732f30`
One-core machines with AVX-512 and TLS, round trips of 2 ms plus up to 3 ms, and an eight-core client. We could not get 600.

`night --seed 1` on 499 machines, of which 499 left records: 402 results, with the right bytes.

|  | seconds | how that is counted |
| --- | --- | --- |
| **it took** | **56.5** | From the launch of `idem submit` to the last result's file. |
| **the limit** | **17.9** | 2 s to start, and then the longer of the group's link (12 s) and 499 cores: 9.5 s of samples at 0.41 ns, 0.4 of requests and 6.0 of packets. The run took 3.2 times that. |
| if no core had idled | 32.8 | The same work, spread evenly over the time that was not stolen. |

| phase | seconds since | machines | half | 90% | the last | the last, in the slowest 1% of periods |
| --- | --- | --- | --- | --- | --- | --- |
| start: shards begin | the launch | 413 | 3.32 | 3.36 | 3.55 |  |
| start: region objects assess | the launch | 374 | 4.25 | 4.76 | 5.41 |  |
| start: policy objects claim | the launch | 390 | 5.32 | 5.48 | 6.77 |  |
| start: book objects add up | the launch | 291 | 5.42 | 5.70 | 6.94 |  |
| a period: the index comes | its index is known | 366 | 0.004 | 0.011 | 0.046 | 0.22 |
| a period: region objects assess | its index is known | 349 | -3.996 | -3.960 | -3.689 | -0.29 |
| a period: policy objects claim | its index is known | 353 | 0.010 | 0.023 | 0.094 | 1.38 |
| a period: book objects add up | its index is known | 278 | 0.019 | 0.043 | 0.129 | 1.39 |
| end: shards stop | the last result | 370 | 2.90 | 2.92 | 2.95 |  |

| one period, in seconds | typical | the slowest 1% |
| --- | --- | --- |
| from its index to the index that it sets | 0.178 | 1.44 |
| from its index to its result's file | 0.461 | 1.93 |
| of that, storing the result | 0.095 | 0.42 |
| between two results | 0.080 | 1.01 |

The run was accepted after 3.0 s, and its first result came after 7.4. Its end was known 3.6 s after the last.

| until 90% of the results | share of all cores' time | on what, or for what |
| --- | --- | --- |
| computing: compilers and collector | 3.3% |  |
| computing: workers | 33.3% | tasks 27%, messages 4%, LaggingPolicy 2%, CoastalRegion 1% |
| disk: idle, with a write pending | 0.0% |  |
| disk: the store's threads | 0.5% |  |
| sending: interrupts and tunnels, with the harness | 12.2% |  |
| sending: the network's threads | 4.5% |  |
| the node's other threads | 2.9% |  |
| waiting: idle | 35.4% | an index, for LaggingPolicy 24%, requests to LaggingPolicy 4%, requests to TreatyBook 3%, requests to CoastalRegion 3%, requests to CoastalPeril 2% |
| waiting: stolen by the hypervisor | 7.9% |  |

The critical path, of 53.4 s: core 33%, network 25%, running 10%, untraced 7%, approach 7%, tasks 4%, checkpoint 4%, messages 3%, queued 3%, replay 1%, sending 1%, start 1%, forwarding 1%.

| long tail | seconds, in all periods | machines that were ever last | share of the worst 5 | why the last was last |
| --- | --- | --- | --- | --- |
| the index comes | 18.4 | 143 | 28% | none of these 41%, a slower machine 36%, stolen time 20%, a shard had just come 3%, more work 1% |
| policies claim | 44.1 | 105 | 32% | a slower machine 33%, stolen time 32%, waiting for others 15%, a shard had just come 11%, none of these 9% |
| books add up | 52.3 | 91 | 33% | waiting for others 65%, a shard had just come 14%, a slower machine 10%, none of these 8%, stolen time 3% |

**What it says.**
- **It is the tail.** The median machine has added up a period 19 ms after its index was known, and the last after 129 ms. Two periods share the loop, so the median machine alone would allow 50 results a second.
- **The last machines are not the ones with more work.** They are full of something else. Those that had most of the path were under 6% idle, and their workers got a seventh to a third of the core. Interrupts, tunnels and the network's thread took 35 to 47%, where the mean machine pays 17% for nearly as many packets.
- **The run has two halves.** The first hundred periods took until 27 s, with the machines about half idle. From 33 s on, results came at 10.6 a second and the working machines were a tenth idle. Then it is the cores too.
- **Our order of work on a machine is not the trouble.** We had meant to serve the oldest period first, and to put forwarding before computing. But nine machines in ten have claimed 12 ms after their index came, so neither was built.
- **The clocks were up to 60 ms apart,** which at first showed an index that took 34 ms to reach the median machine. It takes 4.

The run under faults on this fleet failed after 44 s, for a bug in a sort of ours, so it has no table.

## Machines whose wake-ups are dear
[An earlier rule](stolen-time.md#the-second-fleet) for these had been fitted to two fleets, and left unused. We tried it on two more, by replaying it over their traces. These are the shares of the path, outside the hubs and hops, that were on the sixteenth of the machines which each measure ranks worst.
The sixth with most stolen time had been left out already, which favours any other measure.

| measure | third fleet: the first 10 s | later | this fleet: the first 10 s | later |
| --- | --- | --- | --- | --- |
| the scalar loop's speed | 0% | 4% | | |
| stolen time in the run | 0% | 0% | 0% | 5% |
| **the ticker's CPU time in the run** | 81% | 81% | 100% | 55% |
| the network thread's time for a packet, while idle before the run | 81% | 58% | 100% | 43% |
| the first compiler's time in the warm-up, two minutes before | 81% | 67% | 100% | 45% |

So it is a lasting trait of a machine, it concerns code that runs with cold caches, and it shows before any run. We guess at the host's page tables. Nodes now [time their wake-ups](../docs/internals/placement.md#stolen-time), and the excess joins their stolen time.

Two changes came with it, each by reasoning.
- **A machine that is left out counts double,** where it counted 1.5 times. Each review had exchanged 6 to 20 machines, and each exchange stopped results for up to a second.
- **They come back only when three quarters of all machines are full.** At 44 s the old rule, of a half, took all 83 back. The pace stayed as it was.

## A reset that breaks the new connections too
Each reset of a tenth of the third fleet had cost one link 1.5 or 2.4 s. Those are the time for which one end waits for the other to dial, and that plus a path's timeout. We infer that the harness, which takes a while to go through a machine's connections, also broke some that had just been opened again.
In the simulator, a second reset 1 to 12 ms after the first stopped results for up to 1.10 s. With the dialler's greeting and the ends' signals repeated, that is 0.40 s (`RepeatedResetTest`). We did not time the two apart.

## Machines that are left out still borrow tasks
In the second half of that run the working machines were full, four fifths of their workers' time was tasks, and 83 machines did nothing. A stall matters to a round, but not to a task that is due many periods later, and vectors are no slower where wake-ups are dear.
So those machines now borrow. A lender gives one only tasks that it would not reach before the machine's other loans are done. A node that is rated slow, or has a hub, refuses by itself, since the list of borrowers may be old.

In the simulator, 14 of 100 machines were stalled for a quarter of the time, and `Pipeline` left its work to tasks. It saved 80 results in 13 s with their loans, and 69 without. That is one seed.

## A verdict that came late
Under faults on this fleet, sick machines were rated slow about 0.5 to 0.8 s after their spells began, but one after 1.2 s and one after 2.6. A starved node had reported its best time, multiplied by the slowdown that it measured, from 7 to 12.
By the rules, seven times a fast machine's best passes beside a busy panel, which ends the trial. The late one's panel had been the busiest. A starved node now always reports twelve times. **That this was the cause is reasoning.**

## What stands in the way
| target | what stands in its way | the measurement |
| --- | --- | --- |
| 36 s on 499 machines | Each of a loop's three stages waits for the last of 280 to 370 machines, and one of those is always stalled. | In the last 22 periods no task is left, and the machines are mostly idle. The loop still took 125 ms, which is 14 results a second, or 28 s for all. Nine machines in ten were through after 32 ms. |
| | The cores. Vectors gain less on these machines than on ours, and each packet crosses a tunnel. | With no core ever idle, the run would have taken 33 s. Tasks took about 0.6 ns a sample, where the limit counts 0.41. |
| The first result in 4 s | It is a chain of cold steps on single cores. | The client took 1.6 s, and the voters 1.4 more to store and check. Placing took 0.4, and the catalogue's first 8 MiB 0.5. The median machine's regions needed 0.4 s more, and its policies 1.1. |
| The end known in 2 s | The leader's one core gathers 40,000 histories, and stores them as one blob. Hosts would have to store their parts themselves, which is another stored format. | The last checkpoints were stored 0.6 s after the last result. The leader was then under 3% idle for most of 2.3 s, in which it took in 8 MB and sent 31. |

Fewer machines in the loop would shorten its tail: the best hundred could hold all the objects, and lend their tasks to the rest. That was not tried.
