# A quick start

## The problem
On 600 one-core VMs whose nodes had just started, `night`'s first result came 17.4 s after the launch of `idem submit`.
The logs and the trace of that run divide it so:

| until | seconds | what happened |
| --- | --- | --- |
| the submission was stored | 5.6 | The client started, connected, checked, wired, packed and uploaded, one after another. |
| shards started | 2.4 | A cold leader, with no idle time, placed 4,459 shards and told 600 hosts. |
| the busiest region had its first strikes | 1.8 | Mostly fetching the catalogue's 37 MB. |
| the first result | 7.6 | That region's node was hardly ever idle, yet its worker got a fifth of the core. The compilers got as much. |

Most nodes had been idle for over 10 s when their shards started.

## What was done
**An idle node runs a program of its own** (`node/WarmUp`), for 20 s or until a run comes. Nine hosts and a coordinator talk
over loopback, in a grid and with TLS, so the overlay is compiled as well as the engine. The hosts come from the same method as
real ones, since compiled code is discarded when it meets, say, another class of clock. The program is loaded anew four times, so
that call sites see more than one program's classes. Nothing is kept but what the JIT has learnt.

**The JIT inlines less.** Its log showed single compilations of up to 0.9 s, mostly of code that had been compiled before.

**The client** checks while it connects and finds the leader. It writes the hubs' images first, stores each pack as soon as it is
made, and has up to 64 small ones on their way where it had 16. `idem cluster train` makes it a cache of classes and method
profiles, from a run of `fanout`. It reads the options of one subcommand, and not of fifteen.

## Measurements
On 200 one-core VMs, a third of `night`, one run each. Other changes landed between these runs too, and the faults began
before the first result in the first two.

| | submission stored | shards started | first result |
| --- | --- | --- | --- |
| before | 6.4 s | 7.4 s | 14.8 s |
| the new client, against a cluster that was still forming | 3.8 s | 5.0 s | 11.7 s |
| the same, with a warm-up that the run cut short | 2.8 s | 3.0 s | 7.0 s |

The rest is from one very busy machine, where only CPU times and pairs that ran side by side mean much. Each row is one run of a
two-hundredth of `night` with 500 samples, on three one-core nodes. Rows of one pair ran at once. Times are from the placement.

| pair | warm-up | `InlineSmallCode` | first result | last | a node's C2 | its worker |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | yes | 2,500, the usual | 1.13 s | 24.4 s | 4.7 s | 8.4 s |
| 1 | yes | 1,000 | 1.12 s | 21.4 s | 2.6 s | 8.0 s |
| 2 | no | 1,000 | 2.28 s | 25.5 s | 3.0 s | 9.7 s |
| 2 | yes, with C2's thresholds at three tenths | 1,000 | 1.33 s | 24.0 s | 4.3 s | 8.5 s |
| 3 | yes | 2,500 | 1.16 s | 25.2 s | 5.5 s | 9.5 s |
| 3 | yes | 1,000, and `FreqInlineSize=150` | 1.13 s | 25.3 s | 2.2 s | 10.3 s |

So nodes get 1,000 and no more: the lower thresholds and the second limit each seemed to cost more than they saved. `medium`,
which is all data path, took 126 and 124 core-seconds with it, against 132 and 125.

The client took 3.1, 3.0 and 2.8 s with its cache, and 4.8, 3.2 and 4.0 s without. Less inlining took its CPU from about 9 s to about
6.5. The parallel collector, huge pages and C1 alone were no faster, as far as that machine could show.

## Not chosen
| Option | Why not |
| --- | --- |
| Whole nodes in the warm-up | Reasoning: most nodes never need Ratis, it would write to the disk, and the log would tell of leaders that don't exist. So the store's code is still cold. |
| A hidden run on the real cluster | Reasoning: a cluster forms gradually, and the ledger would have to hide it. |
| Method profiles in the nodes' cache | [They doubled the compiling](a-thousand-processes.md). |
| The packs' names in the plan, and not in each host's first view | By arithmetic it spares the leader 2.5 MB, but the plan could be stored only after the packs. |
| Telling hosts nothing until the run is placed | The coordinator announces the unplaced run, which hosts can't use, so they report, and are sent the whole view. Leaving that out is a few lines, but three simulated fault tests then missed their limits: a run gathered on two nodes and not one, a recovery took 2.12 s against 2.08, and health took 10.6 packets a second against 10. A warm leader of 200 starts its shards in 0.2 s as it is. |

## Wrong guesses
- **That the plan came from three holders.** It was already spread down a tree, and loads in 30 ms.
- **That the leader's 2.4 s were its placing.** Dealing and making the views take 0.1 s of CPU, cold.
- **That the sampling loop waited for the compiler.** On a warm node it is optimized 60 ms after it first runs.

## What is left
The catalogue's fetch takes 0.7 to 1 s, and the wiring is serial. A node that restarts during a run gets no warm-up, since it
would take the core from the packets that it passes on. The model was not changed. **None of this has been timed on 600 machines.**
