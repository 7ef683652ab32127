# Kernels that do not pay

**The problem.** An independent review wrote three ordinary loops that the loop compiler made from 2.6 to over 500 times slower. A kernel was judged by the iterations that a call
took, and all three took enough. None was charged for what it wasted:

| loop | the waste |
| --- | --- |
| Newton's method, which throws after 50 steps | A lane that had thrown stayed in the inner loop until the fuel ran out, after 10 ms. |
| A search for the rate at which a loan outlasts 30 years | Lanes beyond the answer never repay the loan, so every call burnt those 10 ms. |
| Years until a flood, with `Random.nextGaussian` | A scalar stage made 512 draws, and the vectors stopped after about 30. |

We then wrote 16 more. Six of those took from 2.2 to 15 times as long as scalar code too, for reasons that the review had not named:
one long lane among short ones, a long branch that is seldom taken, and inner loops of one turn. So a fix for each of the three would not have been enough.

## The design

**Count two kinds of work.** A `Meter` prices each stage and inner loop in the units of `Costs`. A call reports all that it has *spent*, and the work of the program's loop that it has *replaced*.
The second counts only committed iterations, and in those only the turns of inner loops and the long branches that each lane took. Stages keep it as a running total for each lane, in a column,
so the sum for any cut of a block is the last eight entries. Scaling by the share of iterations kept would be wrong, since the discarded ones are often the long ones.

**Rest in proportion to the loss.** `Accounts` keeps a credit. A kernel in debt rests until the loop has done 64 times that debt, and starts again from nothing. Each spell in vectors thus loses no more than
its last debt, and the losses are at most 1/64 of the scalar work, as estimated. Each thread has its own account, so nothing is random and no cache line is shared.

**A lane that throws leaves.** It leaves its inner loop and those around that, and enters no other. A lane with a rare argument stays, since the end of the loop would otherwise depend on all its arithmetic,
and `Slices` could no longer run a shared generator ahead. So does a lane in a counted loop, which ends anyway. The accounts cover both.

**Blocks follow the runs between stops.** The first block is a quarter of the mean run, from 32 to 512 iterations, and later ones are half of what has been taken. That replaces `isSpeculative`.

## What each part gains

Each part was taken out in turn, and `WastefulLoops` then failed on just the loops in the last column. Times are from the comparisons below.

| part | gain | loops that fail without it |
| --- | --- | --- |
| rests | the search: from 10 ms a call to the scalar time | both searches, and all five that don't pay |
| lanes that throw leave | a throw in a callee: from 10 ms a throw to 0.27 of the scalar time | the four that throw |
| adaptive blocks | `returnPeriod`, `missingValues`, `drawdown`: 0.16, 0.12 and 0.18 of the old time, and faster than scalar code | `waitingTime` |
| `Branches` | a long branch in one iteration of 1,000: 0.14 of the old time | `seldomTakenBranch` |
| a loss takes 1/64 of the credit | data that alternates between good and bad: 101 ms, and then 41 | `changingData` |

## What failed, and what we did not build

- **A credit with only a cap.** The cap must outlast an abandoned call, so it paid for a hundred thousand small losses after the data had changed.
- **A rest counted in work.** Each declined offer multiplied and added, in a method that C2 often did not inline, and cost up to 5 ns. It is now one decrement, of a count of offers. The commit "Count the work that kernels waste, and rest those that do not pay" has the first form.
- **Resting for ever,** for a loop that gains nothing at this width. The store seemed to slow `floatPaths` on a Zen 3, so such a loop only reads a flag.
- **The first prices** put loops that draw from a `Random` at the break-even point, though they gain 2.5 times, and with AVX2 they rested. The scalar loop's compare-and-set was missing.
- **Timing instead of counting** (reasoning only). The scalar loop has no end at which to read a clock, it is slow until C2 has compiled it, and a test could not repeat the decision.
- **Giving up on stragglers early** (reasoning only). The search could then stay in vectors, but each call would retry with fewer lanes, which by arithmetic about cancels the gain. It stays scalar.
- **Comparing builds in separate JVMs on a shared machine.** Loops that no change touched differed by 50%. Loading both builds into one JVM, and alternating calls on one core, brought that under 10%.

## Loops that we did not tune to

The 16 loops led to three corrections: of the cap, of the offer, and of the price of entering an inner loop. Six more were written after the last change, and run once, with AVX-512.
These are their times over those on a thread without kernels:

| loop | ratio |
| --- | --- |
| counting primes by trial division | 1.10 |
| a queue's busy period, with a generator for each | 1.02 |
| the least pot that lasts 60 years, where larger pots last for ever | 1.15 |
| the first default in a table, with Gaussian draws | 1.00 |
| the secant method, which throws in one case in 80 | 0.61 |
| powers, of which one base in 11 is negative | 0.63 |

`scripts/fuzz-loops` found no wrong result in 7,700 loops with the new forms of `waste.txt`, at both widths, with rests and without, nor in 2,500 of the earlier kinds.

## The main job

On a 32-core EPYC without AVX-512, `bench/run small --nodes 1 --seed 1` took these core-seconds in its node, in four alternate runs:

| | before | after |
| --- | --- | --- |
| 100 samples | 19.2, 16.7, 16.9, 16.5 | 17.3, 16.8, 17.9, 15.9 |
| 30,000 samples | 71.9, 69.5, 70.2, 71.8 | 77.1, 71.0, 75.4, 73.7 |
| the same with `--eager` | 91.3, 87.4, 87.7, 90.2 | 90.8, 89.8, 89.5, 86.6 |

The second row is 3 core-seconds worse, with the same wall time of 4.7 s. Its kernel never rested when we counted, with 5,000 samples on four cores. The sampling loop alone, with both builds in one JVM, took 1.00 to 1.02 times as long with 10,000 samples,
0.99 to 1.03 with 100, and 1.04 to 1.08 with 4, over both widths. A cold JVM's first kernel takes about 45 ms longer to compile, 268 against 222, during which all 32 threads run scalar code. We think that this is the cause.

**It is a fixed cost.** With 120,000 samples, a cost for each sample would have grown to 12 core-seconds. On the same kind of machine, across the same merge, with the right bytes:

| | before | after |
| --- | --- | --- |
| the node's core-seconds | 174.4, 177.3, 176.5, 175.3, 168.2, 173.7 | 175.4, 174.5, 176.2, 180.6, 176.3, 179.7 |
| seconds | 7.89, 8.23, 7.86, 7.91, 7.46, 7.70 | 7.85, 7.94, 8.06, 8.14, 7.93, 8.32 |

The builds took three turns, of two runs each. The means still differ by 2.9 core-seconds, and the medians by 1.4, so we changed nothing. We have no such comparison with AVX-512.

Nor did `flood` on one node slow down between `505b6631` and `053201a6`, which has this change and that to `BlockPool`. It took 513, 462 and 474 core-seconds before, and 455, 442 and 462 after.

## The 34 models against stock Java

The second column is a node's time over stock Java's, with `Math`'s intrinsics: the median and range of three runs of about a second, on a busy Xeon with AVX-512. The geometric mean is 0.94, and 12 models are over 1.3.
The next two are the new build's time over the old one's, as the median of nine alternate calls in one JVM. The causes are from `check --loops` and from reading, not from profiles.

| model | against Java | against the old build | the same with AVX2 | why it is slow |
| --- | --- | --- | --- | --- |
| `listOfRecords` | 3.50 (2.78 to 3.86) | 0.99 | 1.00 | Scalar, since it has an iterator. `StrictMath.pow` is about three times the intrinsic. |
| `paddedTable` | 2.44 (2.00 to 5.43) |  |  | Its kernel rests after one abandoned call. The whole model takes 10 ms in Java, so this is that call and the warm-up. |
| `twoDistributions` | 2.31 (2.08 to 2.70) | 0.98 | 1.01 | Scalar, since its interface has two classes. Strict `exp`, `log`, `cos` and `pow`. |
| `walk` | 2.03 (1.91 to 2.65) | 0.98 | 1.17 | Vectorized, but it ends on a recurrence, so a scalar stage follows every draw and blocks are cut. Stock Java has a conditional move, which needs `SplitIfBlocks`. |
| `cents` | 1.80 (1.63 to 2.04) | 0.99 | 0.99 | Scalar, since it divides longs and `nextLong(bound)` may draw again. It polls in each iteration. |
| `poissonKnuth` | 1.69 (1.30 to 1.78) | 1.00 | 0.96 | Scalar, since the shared generator depends on the results. A strict `exp` and a poll for each draw, where C2 has an intrinsic. |
| `cauchyTan` | 1.65 (1.58 to 1.72) | 1.01 | 1.02 | Scalar, since `tan` has no vector form, and the JDK's strict one allocates. |
| `floatPaths` | 1.64 (1.46 to 1.70) | 1.00 | 1.13 | Vectorized with 8 lanes of doubles, where floats would have 16. Scalar with AVX2. |
| `policyObjects` | 1.56 (1.18 to 2.60) | 1.07 | 1.01 | Scalar, since it changes another object each time. Strict `exp`. |
| `ising` | 1.51 (1.47 to 1.62) | 1.00 | 1.03 | Scalar, since each step may read what the last one stored. Strict `exp`, and polls. |
| `basket` | 1.32 (0.96 to 1.95) | 0.69 | 0.98 | Only its loops of five are vectorized, since an inner loop fills an array. |
| `seasonal` | 1.31 (1.30 to 1.46) | 0.92 | 0.90 | Its kernel rests: every sixth angle is a multiple of a right angle, which is a rare argument. Strict `sin` and `exp`. |
| `streamSum` | 1.22 | 0.98 | 1.00 | Scalar, since the loop is the JDK's. The script can't time it, so this is from the separate JVMs. |
| `markov` | 1.20 (0.89 to 1.45) | 1.01 | 1.03 | Scalar: a recurrence through an array of arrays, with a poll in a loop of one or two turns. |
| `gammaRejection` | 1.19 (0.99 to 1.35) | 1.00 | 0.96 | Scalar: `Random.nextGaussian` inside a rejection loop. |
| `layers` | 1.15 (1.12 to 1.35) | 0.99 | 1.00 | Scalar in effect: an inner loop changes four elements, and four iterations are too few for a kernel. |
| `welford` | 1.08 (0.99 to 1.11) | 1.02 | 0.99 | Vectorized, but its scalar stage waits for a division in each iteration, as Java does. |
| `copula` | 0.97 (0.88 to 1.10) | 0.99 | 1.00 |  |
| `compoundPoisson` | 0.87 (0.67 to 0.97) | 1.04 | 1.05 |  |
| `queue` | 0.83 (0.68 to 0.90) | 1.02 | 0.99 |  |
| `sortedVar` | 0.79 (0.74 to 0.87) | 1.00 | 0.97 |  |
| `xoshiro` | 0.78 (0.78 to 1.01) | 0.95 | 0.97 |  |
| `returnPeriod` | 0.76 (0.71 to 0.86) | 0.16 | 0.17 |  |
| `alias` | 0.61 (0.60 to 0.68) | 1.03 | 1.07 |  |
| `newtonIrr` | 0.59 (0.48 to 0.69) | 1.05 | 1.12 |  |
| `returnPeriodSplit` | 0.58 (0.57 to 0.80) | 1.01 | 1.01 |  |
| `ruin` | 0.58 (0.37 to 0.62) | 1.07 | 1.03 |  |
| `missingValues` | 0.58 (0.52 to 0.61) | 0.12 | 0.12 |  |
| `drawdown` | 0.51 (0.42 to 0.51) | 0.18 | 0.15 |  |
| `gaussianGbm` | 0.44 (0.37 to 0.45) | 1.07 | 1.12 |  |
| `histogram` | 0.42 (0.35 to 0.43) | 1.01 | 1.02 |  |
| `piDarts` | 0.40 (0.39 to 0.47) | 1.02 | 0.99 |  |
| `normalCdf` | 0.32 (0.27 to 0.38) | 1.00 | 0.99 |  |
| `european` | 0.14 (0.14 to 0.22) | 0.99 | 1.01 |  |

The script takes its times from when results are saved, so it may have put the time of `streamSum` into a neighbour's, `listOfRecords` or `twoDistributions`. In separate JVMs those two took 2.5 and 1.9 times Java's time.
Most of the slowest are scalar loops that call strict functions. Tracing iterators over lists, calls with two targets and `tan` would move the top of this table, and so would faster scalar `pow` and `exp`.

## Misses

- `walk` with AVX2 is priced at the break-even point, rests two thirds of the time, and takes 1.17 times as long as before. Its scalar loop mispredicts every second branch, which no count sees. It is still no slower than scalar code.
- A resting kernel's loop still offers. Loops of a few nanoseconds an iteration took 0.96 to 1.32 times as long as on a thread without kernels, and one took 1.52 and then 1.02. They took up to 7 times as long before.
- Newton's method with one throw in 100 rests, since each throw makes the vectors start again with fewer lanes. It takes about the scalar time.
- What a kernel replaces is priced as scalar code, even if an inner loop has a kernel of its own.

## The JDK's own Gaussian

`idem check` now names the rewrites that can change a program's numbers. `nextGaussian` and `nextExponential` still use our formulas. A copy of the JDK's bytecode, made at run time with `StrictMath.exp`, would
need none of its source or tables. But three things must be settled first. A manifest from before 0.3.0 would no longer verify, and a run that spans the upgrade would replay with other draws, unless
the formula goes with the run. And the ziggurat draws a varying number of times, so loops that are now vectorized would need the tracer to read the copy, and to treat its slow path as rare.
