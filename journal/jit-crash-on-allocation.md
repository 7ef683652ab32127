# A crash of the JIT on raw allocation

**Symptom.** The JVM that ran the reference's tests died with a segmentation fault and no error file. The core dump was
on a C2 compiler thread, in a `memset` of about minus 2 GiB under `InitializeNode::coalesce_subword_stores`.

**Wrong guesses.** A stack overflow on a virtual thread: it crashed without that test too. Something left by earlier
tests: it crashed with a JVM for each class. The way the reference's encoder grows its array: a change there passed once,
by luck. Only counting crashes over many runs told the guesses apart.

**Cause**, inferred from one error file. C2 was compiling `WiredReference.invoke`, and held the layout word of `Object[]`
where an instance's size belongs. The wiring copies a request's arguments, so after inlining, `DeepCopy`'s branch for
ordinary objects calls `Unsafe.allocateInstance(Object[].class)`. That branch never runs, but JDK 25.0.3 crashes compiling it.

| change | crashes, running the examples' tests in a loop |
| --- | --- |
| none | 5 of 16 |
| `-XX:-ReduceBulkZeroing -XX:-ReduceFieldZeroing` | 1 of 16 |
| throw first if the class is an array's | 2 of 32 |
| call `allocateInstance` through a handle that is not a constant | 0 of 48 |

The last is kept: C2 can't inline through the handle, so it never sees which class is allocated. The cost of the indirect
call was not measured.
