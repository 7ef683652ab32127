# A copy of an array took on a later change of its original

**Found by** trying the faults that OpenJDK has mended since Java 25.

**How it showed.** Hot code copied an array with `System.arraycopy` or `clone`, changed the original, and read the copy. The first call that took a rare branch read the changed value, with exit code 0.
At first that needed more than eight elements. [The fix for clones](jit-clones-without-the-fields.md) exposed shorter copies to it too.

**Cause.** The optimizing compiler of JDK 25.0.3 leaves out a copy that stays in its method. A branch that was not compiled needs the copy after all, and it is then filled from the original as that is by then (most likely JDK-8370416).

**Fix.** `DoEscapeAnalysis` is off in every JVM that runs programs. A limit on the size of such arrays would have done here, but this is the third fault that needs the analysis, with
[a read of a fresh copy](jit-reads-a-copy-wrongly.md) and [a lost store](jit-loses-a-store-beside-an-allocation.md), so all of it goes.

A JVM that was started with the analysis may already run code that has left out objects or locks. It goes on restoring those only because `EliminateAutoBox` and `EliminateNestedLocks` are on.
So a JVM that has one of the two off is left as it is, and refused.

**Test.** `MiscompiledTest.aCopyKeepsItsValuesWhenARareBranchIsTaken`, and `JvmSettingsTest` for the refusal.

**Cost.** Short-lived objects, such as iterators, are really made. See [the measurements](../why-the-optimizing-compiler-stays.md).
