# A check of a long index in a loop crashed the JVM

**Found by** [trying upstream's regression tests](../looking-for-faults-of-c2.md).

**How it showed.** A hot loop with `Objects.checkIndex((long) (i << 10) - ((long) i << 10), 100)` ended the JVM with `SIGFPE` on the compiler's thread. Any node that took the object over would have died too.

**Cause.** C2 takes such a check out of the loop, and divides by the step of the index, which here is zero (JDK-8382378).

**Fix.** A program's calls of the method for longs go to `Indexes`, which compares first, and asks the JDK only to throw. Turning the intrinsic off would also have slowed the JDK's checks of memory segments.

**Test.** `MiscompiledIntegersTest.anIndexThatDoesNotGrowDoesNotCrashTheCompiler`.

**Cost.** Such a check stays in its loop. That was not measured.
