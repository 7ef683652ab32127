# Finding loops

[A loop compiler](a-loop-compiler.md) has since replaced this design.

**The problem.** Modellers write scalar loops, and the main job spends most of its time in one. `Lanes.forEach` needs the model rewritten.
C2's own vectorizer is off because it has been wrong, and it may not reorder a sum of doubles anyway.

## The design
One tracer turns code into steps, and one compiler turns steps into loops, both for `Lanes.forEach` and for the loops that are found.

**The loop stays, and a kernel takes some of its turns.** A counted loop already polls at only one value of its counter in 2^18. A call at its head
lets a kernel take the turns up to the next poll, but never the last, so the loop still sets its own temporaries. Polls and saved frames are thus the
same with any vectors or none. An outer loop with polls of its own would have made them depend on when a kernel warmed up, and a simulation's seed would no longer replay.

**Only the engine's classes get the call,** as they are made suspendable. So the reference can't share a kernel's fault, and the tracer
sees every guard that another rewrite has added. The price is that `--fast` gains nothing.

**A trial decides.** We wrote no model of costs: the same kernel wins with AVX-512 and loses with AVX2, and one whose vectors C2 leaves as
objects is 25 times slower than scalars. After 2^32 steps of work, a thread races both forms on one real call's arguments, which also compiles them.

**Adding in order.** Between two powers of two, each addition rounds its term to one grid, so only ties depend on the order. Each lane adds
its terms to the lower power, and a twin starts one ulp higher; a tie changes their distance. A block with a tie, a crossing or a negative term is added one by one.

## What was tried
Nanoseconds of thread CPU time a sample of the main job's rewritten loop, 10,000 to a call, with a node's JIT options. The machine was a very busy Zen 5,
so each figure is the best round of one run. Medians were 10 to 70% higher.

| | AVX-512 | AVX2 |
| --- | --- | --- |
| the scalar loop | 1.3 | 1.3 |
| blocks of 128 terms in vectors, each then added one by one (a switch in `baa66613`) | 0.87 | |
| twins, in blocks of 64; 128; **256**; 512 | 0.61; 0.54; **0.51**; 0.57 | 1.55 at 128, so it stays scalar |
| blocks that grow with the root of the count | 0.49 to 0.51, not kept | |
| the kernel split into two or three loops, by hand | 0.47 to 0.68, not kept | |
| twins with 960,000 samples, where few blocks fail | 0.38 | |
| a lane for each assessment, by hand | 0.27 | |
| the best C | 0.22 | 0.85 |

Shorter loops gain less: 1.29 becomes 0.79 at 1,000 samples, 1.37 becomes 1.09 at 200, and 1.51 becomes 1.17 at 100. At 4 nothing changes.

In one node with AVX-512 on that machine, `small` with 10,000 and 30,000 samples took 34.4 and 84.9 core-seconds before, and 18.9 and 30.1 after, with the
right bytes. So a further sample cost 2.0 ns before and 0.45 after, in one run each and under a load that varied. The target is 0.33.

On a quiet 32-core EPYC without AVX-512, `small` with 10,000 samples took 52.5 to 62.2 core-seconds before and 57.3 to 60.7 after, and with 4 samples
15.9 to 18.4 and 16.4 to 17.6, in three alternate runs. That is no change. `evening` did not end there within the 145 s that we allowed it, before or after.

Other sums, which the compiler's author wrote:

| before and after | AVX-512 | AVX2 |
| --- | --- | --- |
| a Pareto loss above a retention | 13.7, 0.76 | 14.0, 1.95 |
| points in a circle | 5.7, 0.69 | 5.7, 5.7 |
| the midpoint rule | 1.12, 0.32 | 1.13, 0.68 |
| terms of both signs | 1.10, 0.78 | 1.10, 1.03 |
| a hash of ints | 0.72, 0.54 | 0.76, 0.76 |
| a term in one turn of 256 | 0.55, 0.56 | 0.45, 0.42 |

The circle probably loses its trial on AVX2 wrongly: a trial repeats the same counters, so its scalar side may have no mispredicted branches.

## Mistakes
- Vectors that pass from turn to turn lose their exact class in C2, and were objects until each was cast to it.
- The first finder took a loop that also swapped two references for a sum, since it followed only numbers.

## Tests
`VectorizedSumsTest` sets `idem.kernels.eager`, which skips the trial. Its loops caught each of seven faults that we planted: no test for ties, for signs or for
crossings, a kernel that takes the last turn, +0.0 for a skipped term, NaNs on the wrong side of a branch, and ints that don't wrap.
Once, 6,000 more loops (seeds 100 to 129) were called 120 times each at both widths, with no difference. A million have not been run.

## Next
1. **A lane for each call.** This alone reaches 1.5 times the C, helps at 100 samples, and needs no twins. The caller's loop must be split in three: gather the arguments
   of a pure method that has a `SumLoop`, run the kernel, and use the results. The main job's caller reads a cursor, so that needs an analysis of effects.
2. **Arrays,** in sums and in element-wise loops. The steps exist. A kernel must stop short of the first bad index, and a trial needs copies.
3. **More arithmetic:** sums of longs, several sums in a loop, negative sums, casts from double, floats, `floor`, `fma` and table look-ups; then `exp`, `log`
   and the rest, as traced copies of `StrictMath`'s code, with rare arguments left to the loop. Branches in `Lanes.forEach` need masked loads and stores.
4. **AVX2** has no product of longs, and the best C gains only a fifth. Scalar units could scramble ahead of the vectors.
5. **What polls and rewrites cost** loops that stay scalar has not been measured. A call with 4 samples took 29 ns, with or without this work.
