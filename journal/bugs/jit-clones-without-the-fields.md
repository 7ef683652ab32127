# A clone had garbage in its fields

**Found by** a tester of the core.

**How it showed.** Hot code made an object, stored it in a field of its superclass's type, and cloned it through that field. The copy held whatever had been in the heap, and that was saved with exit code 0.

**Cause.** The optimizing compiler of JDK 25.0.3 turns the clone of a small object into loads and stores, and may then drop the stores that set the original's fields (most likely JDK-8339526).

**Fix.** `ArrayCopyLoadStoreMaxElem` is 0 in every JVM that runs programs, so no clone is taken apart. It is set in the same way as [`UseSuperWord`](jit-rotates-by-the-wrong-distance.md).

**Test.** `MiscompiledTest.aCloneHasTheFieldsOfItsOriginal`.

**Cost.** A clone or copy of up to eight fields or elements calls the JVM's routine, as larger ones do. See [the costs](../costs-of-the-fixes.md).
