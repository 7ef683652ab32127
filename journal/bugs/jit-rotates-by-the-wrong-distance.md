# A loop that rotated a long by its counter saved wrong bytes

**Found by.** A tester of the core.

**How it showed.** `sum ^= Long.rotateLeft(block[i], i)` gave one wrong answer on the reference and another on a cluster, with
exit code 0 and no fault. So did the same rotation written with shifts.

**Cause.** The optimizing compiler of JDK 25.0.3 gets that loop wrong when it turns it into vectors. Plain Java is wrong too, from
the moment that the loop is compiled.

**Fix.** `UseSuperWord` is off in every JVM that runs programs: the launcher says so, and `JvmSettings` turns it off in any other.
This is the second such fault, after [masked products](../vectors-without-a-width.md), so the whole optimization goes, and not only
this pattern. Kernels use the Vector API, and keep their vectors.

**Test.** `MiscompiledTest`.

**Cost.** No loop is vectorized unasked, in a program or in the engine. See [the costs](../costs-of-the-fixes.md).
