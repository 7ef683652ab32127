# A spot check failed a sound run whose kernel read a constant table

**Found by** a tester of the core. [An earlier fix](kernel-copies-static-state-early.md) caused it, so 0.2.0 does not have it.

**How it showed.** 4,000 objects read a table through a getter, in a loop that ran in vectors. With no fault, a spot check said that one "came to another state", and every result was disputed, in three runs of three.

**Cause.** The kernel read the original table, so an object whose iterations all ran in kernels never got its own copy. The replay has no kernels, and made one. The digest of an object's state includes its copies.

**Fix.** A kernel takes no iteration until the loop itself has made every copy that it could use. Leaving unchanged copies out of the digest would have kept more loops in vectors, but then an object's heap would still depend on how it was run.
Another tester then showed the same with a read whose value only an exception's message used, which the compiler had dropped. Such a read now stays in the kernel.

**Test.** `VectorizedLoopsTest.anObjectHasTheSameCopiesOfStaticStateWithAKernel`.

**Cost.** The first call of such a loop in each object or task is scalar, and so is every call while the table is only in a branch that has never been taken.
