# Vectors without a width

**The problem.** Once the main job's machines were mostly busy, sampling was most of its time. A prototype with the Vector
API and a lane for each assessment gave the same bits in 0.82 ns a sample on AVX-512, where the scalar loop took 2.10. But a
program that can see a vector can see its machine, and a shard may be restored on another kind of machine at any poll.

## The options
Only the last was built in Idem. The verdicts on the first three are reasoning, except where they give a figure.

1. **Allow the API with fixed species only.** The width is then the program's, and can't vary. But a 512-bit species on AVX2
   has no instructions, and nor has any species under C1, so every operation allocates. Vectors would need a form in snapshots, and
   a poll that can save one makes it escape. Every JVM and every user's compiler would need `--add-modules`, and print its warning.
2. **Allow the preferred species, and prove that the width doesn't matter.** That is a proof about loop bounds, tails and
   indexes, and a frame suspended in such a loop is still of one width.
3. **Leave it to the JIT.** A plain loop over the lanes took 1.19 ns in the prototype on AVX-512, but 2.42 on AVX2, where the scalar
   loop took 1.97. AVX2 can't convert longs to doubles. Nothing tells a user when a loop has stopped being vectorised.
4. **A kernel for one lane, in plain Java, which Idem compiles.** Its meaning is the scalar loop's, so there is nothing new to
   prove about the width, and it runs unchanged in a debugger or a plain unit test. It costs a small compiler, and allows only
   straight-line code. We chose this.

## What it takes
The loop over samples stays in the program, around the call, so it has its usual poll and the sums stay in an array. That costs
a load and a store for each sample, where the prototype has its sums in registers.

Nanoseconds of thread CPU time a sample, with a node's JIT options, on one core of a shared Xeon with AVX-512. Its speed
doubled and halved from run to run, so each figure is the best of a few medians. There were 75 lanes, and 72 for AVX2.

| | scalar loop | kernel | the prototype's vectors |
| --- | --- | --- | --- |
| AVX-512 | 1.97 | 0.87 | 0.82, on another day |
| `-XX:UseAVX=2` | 1.99 | 1.64 | 1.49 |
| `-XX:MaxVectorSize=16`, so no vectors; one run | 2.92 | 3.49 | |
| C1 only, so no vectors; one run | 35.0 | 12.3 | |

- **No option for the JVM.** `jdk.internal.module.Modules.loadModule` adds the module to a running JVM, and HotSpot then turns its
  intrinsics on. So programs without kernels, and the caches of classes, are as they were.
- **Converting without AVX-512** takes six operations, and is exact for every long. The prototype's shorter way holds only below 2^53.
- **Warming up** cost 0.6 to 0.9 s of CPU, because vectors are objects until C2 has compiled the loop. Nodes compile it at a
  hundredth of the usual count, which makes that 0.3 s.
- **Nothing is allocated** once it is compiled, at either width. We checked that by hand with the main job's kernel, one with
  most other operations, and one six times as long, which is near the limit of 200 steps. We did not look for the real cliff.
- **The lanes left over** are scalar. A masked last vector would save about 2% at 75 lanes, by calculation, and double the code to compile.

In a whole run, `small` with 10,000 samples on three one-core nodes took 14.4 s and 43 core-seconds with lanes, and 22.1 s and
61 without: one run each, on the same busy machine. The Flink and Pekko peers use the Vector API directly, with a lane for each
assessment too.

Only x86 was measured. Another processor with four lanes will get the right bits, but may lack an instruction and be slow.

## A wrong product

An independent review found that on Temurin 25.0.3 `(a & -2) * (b >>> 32)` changes its value once C2 has put it in vectors, of
any width: in a kernel, and in an ordinary loop too. `(a >> 3 << 3)` does it as well, so the masks can't be found in bytecode.
Our reading is that C2 takes a negative mask for one of 32 bits, and multiplies only the low halves. Products with a
literal were right. Turning `UseSuperWord` off would leave kernels wrong and slow every other loop, so we did not try it.
Instead the second factor of any other product has a zero added that the compiler can't see through. We have not timed
that addition; the main job's loop over samples multiplies only by literals. The JDK's own code is not rewritten.
