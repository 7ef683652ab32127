# A loop compiler

**The problem.** [The first step](finding-loops.md) vectorized one kind of loop, a sum of a pure function of its counter, through the JDK's Vector API. The main job
needs a lane for each call to come near the best C, and real models have generators, tables, `exp` and inner loops.

## Machine code instead of the Vector API
The last commit with the Vector API is `47c79f92`. Nanoseconds a sample of the main job, on a busy Zen 5:

| | Vector API | our own code | the best C |
| --- | --- | --- | --- |
| a lane for each call, AVX-512 | 0.27, by hand | 0.24 to 0.25 | 0.22 |
| a lane for each call, AVX2 | not measured here | 1.06 to 1.10 | 0.85 |
| one sum, AVX-512 | 0.51 | 0.51 | |
| before a kernel runs at full speed | a fifth of a second of work, and a trial | a few milliseconds of work, and of compiling | |

So the two are as fast once they run, and that was not the reason. These were:
- The API's vectors are objects until C2 has compiled the loop, which cost each process 0.3 to 0.9 s, and a kernel is 25 times slower than scalars if C2 leaves one an object. That is why a trial was needed.
- A million kernels can't be tested at that price. A random loop now takes about 16 ms, from javac to its comparison.
- The old kernels were limited to 200 steps for fear of C2's limits on inlining, and one draw of a lognormal has 230. We did not try the API at that size, so this is reasoning.
- C2's vector code [has been wrong](vectors-without-a-width.md#a-wrong-product), and its module is still incubating.

The price is an assembler and a register allocator to keep, a fault in which could corrupt a heap, and no vectors on Arm or macOS.

## The design
**Every operation is total, and a stop discards the iteration.** An index out of bounds, a `break`, a `throw` and a rare argument of `exp` are all one thing: the kernel commits
the iterations before it, and the program's own loop runs that one. So exceptions need no code at all.

**Loop distribution** puts what is on a cycle into scalar stages, and the rest into vector ones. The main job's caller, with its cursor, needed nothing of its own: the cursor is a
recurrence, and the call an inner loop. We had planned an analysis of effects, and had thought of running ahead and caching the calls' results.

**The simulator runs no kernels.** The first step kept every poll where it was, which can't be done once a lane has polled loops of its own. Frames are still
the same, but how often a loop polls now depends on the machine, and a seed would not replay. `scripts/fuzz-programs threads processes` does run them.

**Estimates replace the trial,** with a count of short calls that rests a kernel. They are rough: see the misses.

## What each change gained
Nanoseconds a step in `scripts/bench-loops`, with AVX-512. The machine was so busy that the same code varied by a third.

| change | loop | before | after |
| --- | --- | --- | --- |
| four vectors interleaved instead of two; six gained no more | `pareto` | 4.2 | 2.9 |
| congruential generators advance in vectors | `circle`; `pareto` | 1.8; 5.7 | 0.7; 2.9 |
| lanes are loaded one by one, not by the instruction for gathering | `binarySearch`; `interpolation` | 21.7; 1.7 | 16.6; 1.9 |
| no vector of indexes for contiguous accesses, and no blocks without columns | `axpy` | 0.35 | 0.19 to 0.22 |
| a selection is estimated as a branch that may be mispredicted | `compoundPoisson`, AVX2 | 64 | 24 |
| a copy of an inner loop only advances the shared generator, and an inner loop may change one element | `aggregate` | 62 in plain Java | 23 |

## In a node
A sample's cost is the difference in core-seconds between `small` with 10,000 and with 30,000 samples, in one node with AVX-512, over the 24.9 billion samples between them.
It was 0.51 ns with the Vector API. With this compiler it was 0.37 in one pair of runs and 0.23 in a later one, so the load decided more than the code did; the target is 0.33. `eagercatloss` took 0.63 in one pair, against 0.6.
With `million`'s 100 samples, on every 256th policy, a profile put 0.30 ns a sample in the machine code. That leaves out the scalar stage, which runs the cursor.

## What scalar code loses
We turned each flag off in plain Java, on eight of these loops. Without `SplitIfBlocks` C2 makes no conditional moves, and `circle` went from 1.5 to 4.4. Without `UseSuperWord`, `axpy` went from 0.09 to 0.27.
Without escape analysis `gaussian` went from 26 to 32. The flags stay off, and kernels now take those loops. The other flags were lost in the noise.

Polls cost `markov`, whose innermost loop has one or two iterations, about 15%, and the others at most 5%. A `nudged` that is not volatile gained nothing. The JDK's `sin`, `cos` and `pow`
allocate arrays, so nodes call our versions in scalar code too; `european` went from about 45 to 34 without vectors, though the first figure is a median and the second a best round.

## Misses
- `evening` on 32 threads of a Zen 3, which has only AVX2, took 88.6 and 80.5 s on eight nodes. A third run, with a busy host, was cut off after about 110. Pekko with vectors written by hand took 86.2, 80.0 and 69.2 in turn with them.
  The C takes up to 1.6 ns there once every thread is busy, which is 58 s. No quiet machine with AVX-512 was to be had.
- A loop whose inner loops fill a small array, like `copula`, stays scalar, and so does one over a list or with a call that has several targets.
- Arrays are not aligned, so `axpy` takes twice C2's time.

## The cost of tracing
CPU milliseconds to make a program suspendable in a cold JVM with C1, before and after: `hello` 26 and 27, `catloss` 73 and 159, `oasis` 191 and 486, a user of Commons Math 163 and 351.
A submission pays that in the client and again in the cluster's check. A second time in one JVM it is 24 and 54 for `catloss`.

## Mistakes that the fuzzer found
- One instruction was given the short encoding, which can't name registers 16 to 31. It showed once in the first 3,700 loops.
- Two exits of an inner loop that stored at two indexes became two variables, though the indexes could be equal.
- One kernel had too much bytecode for ASM. It stayed scalar, with a warning.

## Tests done once
- **Random loops:** 190,000, of which 117,452 ran in vectors, about half at each width and on several commits, with no wrong result. That is short of the million that we wanted. Most after the first 120,000 ran with `-XX:+VerifyBeforeGC`,
  under the serial, parallel and G1 collectors, with and without compact headers.
- **The five functions** were given every high word from 2^-32 to 2^32 with three low words and both signs, every float (every fourth for `pow`), and 300 million random doubles. Their formulas
  covered 1.0 billion of those for `pow`, and 2.6 to 3.9 billion for each other. All had `StrictMath`'s bits, in scalar code under C2 and with AVX-512.
- **The corpus:** its 244 programs that the check accepts gave the reference's outcome on two real nodes with `idem.kernels.eager`.
