# A kernel threw for a branch that no iteration took

**Found by.** An independent review, by reading.

**How it showed.** A vectorized loop made an object, and used one of its unset fields only under a branch that was never taken. Plain Java gave a sum,
and the kernel threw a `NullPointerException` into the program. A cast that could never succeed did the same.

**Cause.** A kernel passes each invariant array to native code, and writes each changed field back, whether or not a lane has used it. That is safe because
the tests of an invariant object are made once, before all else. But a test that the tracer could decide by itself only stopped the lanes that came to it.

**Fix.** A loop stays scalar if it uses an object that is always null, or always of another class.

**Test.** `HardLoops.branchesThatAreNeverTakenMayUseUnfitObjects`, which `VectorizedLoopsTest` runs. It fails without the fix.
