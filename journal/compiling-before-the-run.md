# Compiling before the run

**Problem.** `night`'s first 50 periods took 10 to 13 s on one-core machines, where later ones took 3 or 4. Though nodes [warmed up](a-quick-start.md), C2 still used 4 to 5 s of each core during the run,
a third of it for the first ten seconds. Meanwhile the sampling kernel's driver waited in C2's queue, and ran many times slower.

## Why
The JIT's log of one run showed about 650 compilations by C2 after the warm-up.
- About 100 methods were thrown away at an uncommon trap: a branch that the warm-up's program had never taken.
- Code that runs once for each batch had not reached the thresholds, which nodes set at ten times the usual.
- The warm-up was meant to load its program four times, so that call sites would see several classes. Since nodes had begun to keep a program's classes, it loaded it once.

## Options
Each is one node of three with one core each, on a busy machine, in a run of `night --every 200`. The figures are seconds of CPU from the submission on. All but the first load four times, and warm up for 40 s.

| during the warm-up | C2 | C1 | traps |
| --- | --- | --- | --- |
| as it was, for 20 s | 4.4 to 5.8 | 1.2 to 1.5 | 92 to 96 |
| low thresholds | 1.5 | 0.8 | 141 |
| those, and no traps | 0.9 | 1.0 | 28 |
| those, inlining 6 deep, and higher thresholds afterwards | 0.7 | 0.6 | 23 |

The first row ran under a profiler. `node/EagerCompilation` takes low thresholds, no traps and shallow inlining, and puts the usual limits back when the warm-up ends, so a program's own code is compiled as before.
The JVM has no supported way to change them, so it writes them as `HotSpotFlags` does others. If that fails, the warm-up is only less useful.

**The price.** Code without traps keeps its cold branches, and should be a little slower. The workers' time did not show that above the noise. So nodes of over two cores, which can compile beside their work, keep the traps.
The warm-up also takes twice as long.

## The leader's check
It took 1.4 s of the leader's one core, mostly to load and compile the check itself, while that core also received the input. A leader now starts that process in its warm-up, and it practises on the warm-up's program.
With that, and with the input stored during the wiring, the same run was accepted after 2.0 s in place of 3.9, in one run each. Only a new leader's first check gains.
