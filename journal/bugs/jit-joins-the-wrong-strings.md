# Two chains of appends saved the wrong text

**Found by** a tester of the core.

**How it showed.** A `StringBuilder` chain that used the result of another, and tested it for null, gave other text once it was hot, with exit code 0. Libraries that are compiled for Java 8 have such a chain for every `+`.

**Cause.** The optimizing compiler of JDK 25.0.3 joins the two chains, and takes the program's test for the one inside `append` (most likely JDK-8362117).

**Fix.** `OptimizeStringConcat` is off in every JVM that runs programs, in the same way as [`UseSuperWord`](jit-rotates-by-the-wrong-distance.md).

**Test.** `MiscompiledTest.chainsOfAppendsKeepTheirText`.

**Cost.** Such chains are no longer fused. That was not measured. A `+` that is compiled for Java 9 or later does not use them.
