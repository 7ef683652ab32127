# More kinds of loops

**The problem.** Of [34 ordinary models](kernels-that-do-not-pay.md#the-34-models-against-stock-java), 12 took over 1.3 times as long on a node as on a stock JVM, and their geometric mean was 0.94 against a target of 0.5.
We wrote 23 more loops before changing anything. Those that a stock JVM vectorizes by itself took 3 to 90 times as long, and those over lists or objects 2.3 to 2.8 times.

Most slow models were slow for one reason: something in the loop kept it scalar, and scalar `pow`, `tan` and `cos` with `StrictMath`'s bits take up to three times as long as the JVM's intrinsics. So most of the work was to trace more.

## What each change gained

These are a thread's times over a stock JVM's, in a second call in one JVM, with AVX-512 on a busy Zen 5. They are single runs, which vary by about 20%.

| change | loop | before | after |
| --- | --- | --- | --- |
| Lists and their iterators are traced, for a guessed class | `listOfRecords`; a list of bonds | 3.08; 2.81 | 0.38; 0.47 |
| A kernel for each class that an invariant receiver may have | `twoDistributions`; three kinds of curve | 2.33; 2.32 | 0.18; 0.33 |
| A field of many objects is stored as an array's elements are | `policyObjects`; a life table, which needs lists too | 1.03; 2.80 | 0.40; 0.36 |
| An inner loop with a constant count is unrolled, if it could not be traced otherwise | `layers`; `basket` | 1.02; 0.64 | 0.34; 0.21 |
| `tan` | `cauchyTan` | 2.38 | 0.12 |
| Angles from a counter are reduced with all of fdlibm's digits of pi | `seasonal` | 1.45 | 0.38 |
| Longs are divided by constants in vectors, and `nextLong(bound)` is taken to draw once | `cents` | 1.27 | 0.44 |
| An invariant `exp` counts as work that a kernel saves, even one with no vectors | `poissonKnuth` | 1.82 | 1.00 |
| Scalar code draws from a `Random` without a compare-and-set | `copula`; `gammaRejection` | 0.74; 0.80 | 0.55; 0.90, though 0.63 s became 0.55 |
| `cos` chooses by a mask | `streamSum`, in seconds | 0.93, 0.99 | 0.80, 0.84 |
| Lanes of 32 bits, and aligned stores | `y = a * x + y` in floats; ints; both; a dot product of ints | 8.6; 4.2; 7.9; 12.3 | 2.5; 2.4; 2.6; 1.6 |
| The arrays' addresses stay in registers | the same; 2,000 doubles | as above; 2.7 | 1.7; 1.8; 1.4; 1.9; 1.75 |
| A scalar stage's own loop is priced | a loop over bytes, in seconds | 5.3 to 6.3 | 2.9 to 3.8, as scalar code |
| A choice by chance is priced as a mispredicted branch; with AVX2 | `piDarts`; `alias`; `walk` | 1.9; 1.2; 3.2 | 0.56; 0.36; 1.7 |

Tracing costs more: making `oasis` suspendable takes about 850 ms of a cold JVM in place of 700. The main job takes as long as before, and has the same stages at both widths.

## Options, and wrong guesses

- **Several targets as branches of one kernel** (reasoning only). It would also serve receivers that differ between iterations. But a kernel takes hold of every invariant array, and those of the other classes are null, so it would always decline.
  A kernel for each class needed nothing new at run time, since the accounts rest those that decline. Its price is that a kernel for the wrong class may be compiled first.
- **Kernels without vectors for every loop that can be traced.** They have no polls and no compare-and-set. In an experiment `poissonKnuth` and `copula` gained 40%, but `markov`, `ising` and `walk` lost, and an outer loop's kernel displaced a better inner one. So the two causes were taken singly.
- **We expected alignment to close the gap on doubles.** It changed little: a vector still took five cycles. Each access loaded its array's address from memory, and we think that later loads waited for the stores' addresses. Registers gained a third.
- **Long divisions in AVX2** put a loop of `WastefulLoops` at the break-even point, and failed its test. They are priced as no gain there, and stay scalar.
- **Lower thresholds for compiling a kernel's bytecode** made no difference that the noise let show.
- **The thorough reduction for every angle** (reasoning only) would add about 30 steps to the 230 of a lognormal draw, for a case that random angles hardly meet.

## The 34 models

Each runs once on a new node, so its time includes compiling. A result that follows a stream of the JDK's is saved late, and `streamSum`'s time is thus charged to `listOfRecords`. Taken as they come, the figures flatter us by a tenth, so the means here pool the two.

| machine | before | after |
| --- | --- | --- |
| Zen 5 with AVX-512, at a load of 150 on 32 cores | 12 over 1.3, in one run at a lower load | 0.57, 0.63, 0.67; 2, 4 and 3 over 1.3 |
| A quiet EPYC with AVX2, in turns; not pooled | 1.04, 1.07, 1.03; 13, 16 and 16 over 1.3 | 0.77, 0.80, 0.87, or 0.87, 0.90, 0.99 if pooled; 7 over 1.3 |

The second row is of `a87b1ab80`, before choices by chance were priced, which has since mended one of the seven, `piDarts`. The others were `walk`, `floatPaths`, `paddedTable`, `ising`, `cents` and `listOfRecords`.
With AVX-512 the medians over 1.2 were `paddedTable` at 2.5, `floatPaths` at 1.32, `returnPeriod` at 1.24 and `walk` at 1.23. Timed by themselves, `ising` takes 1.45 and `streamSum` 1.2 to 1.4.

## What stands in the way

- **Warm-up.** A kernel is ready about 50 ms after its loop begins, and the JVM has compiled its scalar stages 100 ms later. Before these changes the mean was 0.87 for first calls and 0.71 for second ones. `paddedTable` takes 10 ms in all, which is one abandoned call.
- **A call costs about 40 ns,** by the times for 200, 1,000 and 2,000 doubles. A stock JVM does 1,000 doubles in 65. No width can mend that; the call would have to be inlined in the program's code.
- **Strict scalar functions.** `ising` waits for one `exp` after another, each of which has a division. `returnPeriod` draws by rejection and ends after 30 iterations.
- **Bytes and shorts** have no stores in vectors, and **a running sum through an array** takes 3 to 4 times as long as on a stock JVM. We did not find out why.

## Tests done once

- `sin`, `cos` and `tan` had `StrictMath`'s bits for 191 million angles in scalar code: every multiple of a quarter of pi up to 2^21 with its neighbours, every high word from 2^-31 to 2^21, and random ones.
  In kernels each had them for 160 million angles at each width, near axes and at the edges of each branch. Vectors took 92% of those.
- About 13,000 random loops of the new grammars, at both widths and on several commits, gave no wrong result.

## Parallel collections

These are a warm node's core-seconds, on four busy cores with 30 million rows. All builds gave the same bytes.

| change | group-by | join |
| --- | --- | --- |
| before | 23.5, 24.1, 24.3, 25.7, 28.4 | 19.3, 22.9, 23.5 |
| Totals are found by the places that rows carry, rows are sorted by radix, and a join makes no map for a hash with one key | 17.8, 18.0, 19.3, 19.6, 21.8 | 20.2, 21.3, 27.1: no gain shows, though the profile's share of those parts fell from 22% to 17% |
| A block's output is reduced once, and not as it grows (`587dae133`); removed | 17.2, 18.5, 18.8, 20.0 | |

**A wrong guess** was that only an adversary gives many keys one hash, so that a chain would do where the map had trees. An independent review packed two ints into a long, and its group-by took four times as long as before.

What is left of the group-by is 28% for merging totals, 18% for reading, of which most unpacks each page again for each block in it, and 12% for polls and finding the thread's context. In the join no method has over 7%: each row is copied about ten times.
Half of Spark's time would take a quarter of the present work for the group-by, and a tenth for the join. That needs functions that are compiled over columns, and no change to these classes would do it.

The roll-up took 79 s and 275 core-seconds, against 29 s and 109 with parallel streams. On 600 of its groups, the workers had 45 of 80 core-seconds and the collector 13. The model's own method, timed alone, takes 1.2 to 1.3 times as long as on a stock JVM, so even
free collections would miss the target of 1.1. Each of 256 tasks still copies 34 MB several times, which [a named future](parallel-collections.md#what-the-next-speed-needs) would end.
We did not work on summing a Parquet column from S3. Accepting that submission takes 1.6 s, which is by itself three times DuckDB's 0.5.
