# A hot loop threw on a null table that it tested for

**Found by** a tester of the loop compiler.

**How it showed.** A loop over `month < retirement` called a method with the same test: `t = tables[month < retirement ? 0 : 1]; if (t != null) x *= t[month];`. The first table was null.
Once the loop had a kernel, every call threw a `NullPointerException`, which the program caught as a bad row. `idem run` saved a wrong total, with exit code 0.

**Cause.** A kernel hands native code its arrays whether or not any lane uses them. It relied on the tracer to stop the loop for an unfit one, and the tracer does so unconditionally only if the array is the same in every iteration.
This one became so later, when `Canonicalizer` assumed the loop's test. Behind `instanceof double[]`, the same mistake gave a `ClassCastException`. A `break` or a `throw` can supply the assumption too.

**Fix.** The kernel tests each array of each vector stage itself, and takes no iteration unless all are of their types.

We then read all else that a kernel does on behalf of a path that may not be taken. The table is from reading, and the new forms of the fuzzer exercise its first five rows.

| what | why it is safe |
| --- | --- |
| reading a field, a length or an element | It gives zero for a null, another class or a bad index. |
| a contiguous load or store | A limit keeps it within the array's length, which is zero for an unfit array. |
| any other store, and writing a field back | Its holder must be invariant while it is traced, and so has an unconditional stop. |
| dividing | A zero divisor gives zero in scalar code, and vectors divide as doubles. |
| an inner loop | It runs on fuel. |
| the copy of the loop's bound, in front of the kernel's call | The loop's own test evaluates the same code next, on the same line and under the same handlers. |
| reading a static field of which each object has a copy | It was not: see [the next bug](kernel-copies-static-state-early.md). |

A lead said that copying static state might run another kernel, which would replace the workspace. Copying runs none of the program's code, and a kernel no longer copies.

**Test.** Five loops in `hard-loops.txt`, and `VectorizedLoopsTest.soDoThoseThatGuardWhatTheyUse`, which draws from `guards.txt`. Without the fix, the first of the five and the tenth random loop failed, at both widths.

**Cost.** One test of a class for each array, in each call of a kernel. A call with such a table is scalar.
