# A fresh copy of an array showed a later store

**Found by** a tester of the core, with generated programs.

**How it showed.** Each turn of a hot loop made a longer copy of four zeros, added one of its elements to a total, and then wrote to the copy. On the reference the total was near 1,800,000, with exit code 0.

**Cause.** The optimizing compiler of JDK 25.0.3 takes a short copy apart into loads and stores, and misorders them if the array stays in its method. We infer that from the flags that cure it.

**Fix.** Either of two settings cures it, and both are in force: [`ArrayCopyLoadStoreMaxElem` is 0](jit-clones-without-the-fields.md), and [escape analysis is off](jit-restores-a-copy-wrongly.md).

**Test.** `MiscompiledTest.aReadOfAFreshCopySeesNoLaterStore`, which fails with neither of them.

**Cost.** None beyond theirs.
