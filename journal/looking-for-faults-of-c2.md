# Looking for faults of C2

**The problem.** Each of [C2's faults](why-the-optimizing-compiler-stays.md) was found by a review, with a generator that was then thrown away. Nothing tested our rewrites against the compiler, and one of them brought a fault on.

## Upstream's reports

We had OpenJDK's pull requests and regression tests only through a search, and no copy of its history or its bug tracker. So this is a sample, and not a list of all that affects 25.0.3.
The cases that we tried are our own, written after upstream's descriptions, and ran on an AMD EPYC with AVX-512.

| report | what goes wrong | here |
| --- | --- | --- |
| JDK-8385157 | a signed and an unsigned test are merged | [reproduced, and closed](bugs/jit-merges-two-comparisons.md) |
| JDK-8386591, JDK-8385855, JDK-8386830 | a counter's truncation is dropped | [closed together](bugs/jit-misses-a-counters-wrap.md). Wrong loops were seen, but not told apart by cause. |
| JDK-8386482 | an assertion in the same code | not tried; the same rewrite should keep C2 out of it |
| JDK-8382378 | a crash on a long index | [reproduced, and closed](bugs/jit-crashes-on-a-long-index.md) |
| JDK-8390546 | the intrinsics that encode text misstate what they write | not reproduced. Two of the three were off already, and `_encodeByteISOArray` now is too. |
| JDK-8387073 | `Arrays.copyOf` does not pad with zeros, where short copies are inlined | not reproduced, with `ArrayOperationPartialInlineSize` forced to 16, 32 and 64. It is 0 here, but not on Intel's processors with AVX-512, which we could not try. |
| JDK-8380060 | a copy of a clone reads a zero | not reproduced, with or without compact headers |
| JDK-8364757, JDK-8377163 | stores that were moved out of a loop get lost | the first not reproduced, the second not tried. We believe that both need `SplitIfBlocks`, so try them before turning that on. |
| a test of filling an array at `i - 4` | | not reproduced |
| JDK-8385993, JDK-8370405 | escape analysis | not tried, since that is off |
| JDK-8370409 | sums of `Float16` | not tried, since the check refuses that class |
| JDK-8376587, JDK-8385420, JDK-8378005, JDK-8376421, JDK-8379667, JDK-8373508 | crashes and assertions, some only under stress options | not tried |
| JDK-8357782, JDK-8391181 | C1 keeps a field's value across a static initializer or a volatile read | not tried. Upstream's tests of the initializer need `-Xcomp`, and an object has only one thread. |

## The generator

`HotAgainstCold` draws methods from a grammar in a text file, so that a new report costs a line. The right answers come from the code as it was written, under C1, so a rewrite that changes a method's meaning shows too.
Operands are often reused within a method, since most of C2's rules need the same value twice. Some constants become known only late, and each method is first warmed on a few of its arguments.

| code | methods | differed |
| --- | --- | --- |
| with our flags, but not rewritten | 2,500 | 19 |
| after the first version of the new rewrites | a few thousand | 3, all of them [masks that C2 makes out of other code](bugs/jit-misses-a-counters-wrap.md) |
| after the second | 14,250, and 6,000 of comparisons and counters alone | 0 |
| after it was narrowed | 11,750 | 1, which was [a new fault](bugs/jit-ends-a-loop-that-starts-past-its-bound.md) |
| with the flag for that | 13,500 | 0, though a review then found two more masks by hand |
| with those hidden, as now | 2,250, and 4,000 of counters alone | 0 |

The generator was still finding faults in its first hour, so there are probably more.

## A second search

This one also ran on an AMD EPYC with AVX-512.

| search | size | found |
| --- | --- | --- |
| the generator, from seed 7,100,000,000 | 34,500 methods | nothing |
| a throwaway variant of its grammar, with nested loops of up to 260 turns, mostly stores, and `ArrayOperationPartialInlineSize=32` | 9,000 methods | nothing |
| calls of the JDK that might leave an array unused | about 150 | [five methods](bugs/jdk-blank-array-may-lose-stores.md) |
| JDK-8387073 again, in six shapes, with and without our flags, and with `-Xcomp` | | not reproduced |

Upstream confirms that last fault, and the optimization is on by default on processors that we don't have. So `ArrayOperationPartialInlineSize` is now 0, at a cost that we could not measure. Its test shows only that the flag is cleared.
The other reports that are marked as not tried above are still so, and nothing here shows that no fault is left.

## What the new rewrites cost

These are nanoseconds of the thread's CPU time for each of 4,096 elements, with our flags and `LoopUnrollLimit=120`, as on a node, but without polls. Each is the best of five JVMs, and of three without C2.
The machine was very busy: the worst JVM was often half as slow again, so small differences mean nothing.

| loop | neither | comparisons | truncations | both | both, with `UseSuperWord` | plain Java, without our flags | both, without C2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the main job's sampling | 1.20 | 1.23 | 1.19 | 1.21 | 1.20 | 1.20 | 2.08 |
| sum of squares of doubles | 0.54 | 0.55 | 0.54 | 0.55 | 0.54 | 0.55 | 0.55 |
| `if (a[i] > max) max = a[i]` | 0.10 | **0.16** | 0.10 | **0.16** | 0.15 | 0.11 | 0.39 |
| clamping longs | 0.27 | 0.28 | 0.28 | 0.28 | 0.27 | 0.28 | 0.55 |
| `table[hash & (length - 1)]` | 0.39 | 0.38 | 0.39 | 0.39 | 0.38 | 0.45 | 0.83 |
| `bitCount(a[i] & a[i - 1])` | 0.33 | 0.34 | 0.36 | 0.37 | 0.37 | 0.32 | 3.23 |
| `s[i] = (short) (s[i] * 3 + 1)` | 0.30 | 0.32 | **0.39** | **0.39** | 0.01 | 0.01 | 0.73 |
| `(x >> 8 & 255) + (x >> 16 & 255)` | 0.52 | 0.51 | 0.52 | 0.52 | 0.08 | 0.09 | 0.69 |
| insertion sort of 16 | 2.37 | 2.31 | 2.73 | 2.29 | 2.00 | 1.99 | 3.06 |
| `x % n` | 1.70 | 1.71 | 1.75 | 1.73 | 1.74 | 1.71 | 1.76 |
| binary search in 1,024 | 21 | 13 | 20 | 18 | 18 | 10 | 28 |

The sampling loop has nothing that either rewrite touches. On the reference, `small` with 4,000 samples took 17.9 to 21.5 core-seconds before them, and 16.7 to 20.4 after.
What there is to win back lies in the older flags: vectors give 6 to 30 times on two of these loops, and the zeros don't hinder them. The search varied from 13 to 26, but plain Java was always among the fastest.
With `SplitIfBlocks` it took 15. We believe that C2 makes most conditional moves in that pass.

Before the rewrite of truncations spared results that are used up at once, the table took 0.72 and the bytes 0.65.
The columns were measured before that rewrite took in most unsigned shifts. Since then the table, whose hash has one, takes 0.53. The sampling is still untouched, and took 1.24.
