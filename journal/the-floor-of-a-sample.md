# The floor of a sample

**The problem.** With [the loop compiler](a-loop-compiler.md), a sample of the main job took 1.1 ns with AVX2, and `evening` was behind Pekko's vectors written by hand. A vector of four samples was 34 instructions,
which four pipes could do in 8.5 cycles. It took 16, and the best C 13. The division alone takes 4.

## What each change gained
Nanoseconds a sample, with a lane for each call of 10,000, on a busy Zen 5. All variants took turns in one JVM, and each figure is the second percentile of 301 rounds. The switches are in `ca37f418` and `9271b269`.

| each row adds to those above | AVX2 | AVX-512 |
| --- | --- | --- |
| before | 1.16 | 0.246 |
| a product of longs in six instructions, not seven, and constants that need no broadcast | 1.07 | |
| a draw is converted in three instructions, not five, and its scaling is fused with the next addition (`UniformDraws`) | 0.96 | 0.235 |
| one vector at a time, unrolled 16 times, instead of four interleaved (`UnrolledLoop`) | 1.04 | 0.270 |
| **those 16 iterations are scheduled** (`ListScheduler`) | 0.81 | 0.206 |
| **the hash's first round comes from a table** (`CounterHash`) | 0.58 | 0.175 |
| the draw's bits are read as a double, which is subnormal half of the time | 0.50 | 0.166 |
| a mask in place of one shift of the product, and 11 registers for 9, in a quieter minute | 0.46 to 0.45 | |
| the best C that we had, and the division alone | 0.87, 0.28 | 0.222, 0.138 |

**Scheduling** matters on a processor that reorders by itself because one sample is a chain of about 50 cycles. To finish one every five cycles, ten must be under way, and their waiting instructions overflow the processor's queues. That is reasoning: the VM has no counters.
It also makes a task's last few vectors as quick as the rest.

**The table** is a strength reduction of `(z ^ z >>> k) * c` for any counter `z`, any `k` from 24 and any `c`. It is narrow, and the main job was the reason for it. But hashing a counter is how a model draws numbers that depend on no order, and SplitMix and MurmurHash both begin so.
A loop whose counter would carry into bit `k` takes the old code.

That leaves 20 instructions with AVX2. On a quiet Zen 3 a sample takes 0.65 ns, or 0.76 without subnormals, where the best C takes 0.93 and the division 0.35.

## What failed
| tried | result |
| --- | --- |
| A plain product of the subnormal, where no addition follows | Loops that draw plain doubles became up to three times as slow, which we saw only after it was merged, since we had timed only the main job. A fused product with zero is quick. A test of the bare instructions in C showed no difference, so we don't know the cause. |
| Scheduling all straight code, not only unrolled loops | Within 6% on seven loops at both widths. |
| Eight vectors interleaved instead of four | `pareto` gained 19% with AVX-512, and `asian` and `credit` lost 11% to 22%. |
| Strips of 32 | 3% with AVX-512, nothing with AVX2, and the table would cost a loop of 100 too much. |
| Blocks of 1,024 or 2,048 iterations | At most 3%. |
| A masked first vector, so that stores are aligned (in `9271b269`) | `axpy` gained 10% to 15% in one harness and nothing in another. |

We had no Intel processor. By its manuals a subnormal costs it over a hundred cycles, so only AMD's Zen gets them.

## How soon a kernel runs
- A loop was compiled once its *estimated* work came to a few milliseconds, and the estimate takes an inner loop for 32 iterations. With 10,000, each node first spent about half a second on slower code. An unknown count is now taken to be long.
- Kernels are compiled one at a time, so the loop inside is not compiled beside the one around it.
- C2 compiled the main job's driver six times. It gave up its code at one `Class.isInstance` after another, for a wrong guess at a class. With `isAssignableFrom` it compiles it once.

## The rest of `evening`
We expected tasks to be the next cost. In a profile of the whole run on one node of three cores, sampling took 1,085 ns a request and all else 405: the collector 110, serving and the model 89, checkpoints 64, the JIT 43,
and **running tasks, with their arguments and results, 11.** So tasks were left as they were, and the target of 250 is missed.

More nodes add more. To see a run in which sampling is as cheap as with AVX-512, we gave the Zen 3 2,000 samples, and kept the lookahead of 10,000:

| | seconds | core-seconds | of which workers | the JIT | the network |
| --- | --- | --- | --- | --- | --- |
| 8 nodes | 24.9, 22.4 | 674, 630 | 456, 433 | 97, 88 | 59, 54 |
| 2 nodes | 23.2, 21.5 | 558, 543 | 454, 438 | 33, 32 | 18, 15 |
| Pekko, with its start in the core-seconds | 19.9, 19.6 | 625, 611 | | | |

A first round met a busy host. Pekko took 23.0 s and 8 nodes 33.1, and the run on 2 nodes was cut off by the round's limit of 170 s, which also had to cover computing the right answer.
Sampling is about 220 of those core-seconds. Two seconds pass before the run is accepted. So with AVX-512, Idem may well be behind.
[It is.](../docs/performance.md) One node of 32 cores kept only about 20 of them busy, where eight nodes kept 29, for [reasons that we found later](a-node-of-many-cores.md).

## Six new loops
An independent review wrote them before it had read the compiler. Each figure is the time with AVX-512 over plain Java's, from one run of `scripts/bench-loops` on a busy machine.

| | at first | now | what changed |
| --- | --- | --- | --- |
| `reliability` | 0.06 | 0.05 | |
| `heston` | 0.30 | 0.24 | |
| `metropolis` | 0.51 | 0.55 | |
| `annuity` | 0.71 | 0.46 | A stage without stores or inner loops runs on past a stop, instead of computing the earlier lanes again. |
| `basket` | 0.89 | 0.89 | |
| `bootstrap` | 1.21 | 0.47 | The rare second draw of `nextInt(bound)` is a stop, so the generator is no recurrence. |

The later figures are of loops that we had by then tuned for.

`markov` lost nothing to the JVM's flags, and 1.6 ns of 5.7 to polls. Its search, `while (u > row[next]) next++`, now polls as rarely as a counted loop does. In one JVM, in turn with the unchanged code, that took it from 1.43 times as long to 1.25.
A poll that did not count, and only read whether it had been nudged, would give 1.13, but the simulator needs the count. `ruin` is also at 1.2 to 1.3.

`axpy` went from 0.23 to 0.18 ns by keeping each access's first address, and C2's own vectors take 0.076. Entering a kernel costs about 50 ns, which is two thirds of C2's time for all 1,000 elements.

## Tests done once
- **Random loops:** 588,500 more, with no wrong result. 38,500 were of the compiler as it was, and the rest of this one, with a grammar that has long inner loops over hashed counters. Over a quarter of those had AVX-512, and the others AVX2, with and without subnormals.
  They found one fault in this work, before it was merged: an unrolled loop that used its own mask failed to compile.
  Another 250,000 at `0fc815ae`, half at each width, were all right too; 152,971 of them ran in vectors. They were five batches of 25,000 for each, from the seeds 8100001000000 and 8200001000000 in steps of a million.
  With the earlier 190,000, **that makes 1,028,500.**
- **Planted faults:** `HardLoops` caught each of three: no test for a counter's carry, no stop for a rejected draw, and only the last stop kept.
- **Mixed widths:** `small` with 50,000 samples gave the right bytes twice, on three node processes under random faults. Once a killed node came back with AVX2 among two with AVX-512, and once nodes without vectors came back with AVX-512.
