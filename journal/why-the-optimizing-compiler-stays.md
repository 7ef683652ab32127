# Why the optimizing compiler stays on

The optimizing compiler of JDK 25.0.3, C2, has given wrong bytes in about a dozen ways, each of which has an entry whose name begins with `bugs/jit`. Each is kept out by a flag or a rewrite.
Most were found in a few hours of looking, so there are probably more. `-XX:TieredStopAtLevel=1` turns C2 off, and none of them showed with it.

These are core-seconds of `bench/run small --set samples=4000 --nodes 1 --heap 2g --cores 1 --seed 1`, from one run each on a busy machine. They include the start of the JVM and the client, which hides some of each difference.

| | plain | `--lanes` |
| --- | --- | --- |
| with escape analysis, `SplitIfBlocks` and `ReduceFieldZeroing` | 19.9 | 12.0 |
| without those three, as now | 24.4 | 14.1 |
| without C2 | 48.2 | 31.3 |

On `medium`, which is mostly the engine's work, the three flags made no clear difference: 67.3 and 69.3 core-seconds, and 93.1 and 91.2 with `--lanes`.
Nor did they in a later pair of runs side by side, which had the rewrite of allocations too: 21.4 and 20.8 for the plain job above, and 21.1 and 19.7 with `--lanes` and 16,000 samples. So their cost is somewhere between nothing and a fifth.

So C2 stays on, without the optional passes that have been wrong, since the main job would take at least twice as long without it. [The judge does without it](a-judge-without-c2.md), and so can a cluster.

With these settings, some 15,000 generated methods on arrays, objects and strings, and 35,000 on arithmetic, range tests and loops, gave the same answers hot as cold on the reference.

In a JVM that the launcher did not start, such as a test's, methods that were compiled before Idem changed the flags at first kept their code. [It is now discarded](bugs/code-compiled-before-the-flags.md).
