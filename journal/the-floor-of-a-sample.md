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
