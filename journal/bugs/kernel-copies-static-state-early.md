# A kernel copied static state that its loop never used

**Found by** reading the loop compiler for relatives of [the null table](vector-loop-throws-on-a-guarded-null-table.md).

**How it showed.** A loop read a constant table through a getter, in a branch that was never taken. With a kernel the object then had its own copy of the table, and without one it had none.
No program can see that, but a spot check hashes an object's copies with the rest of its state, and replays without kernels. So it could call a sound run disputed.
That last step is only reasoning: one run of 400,000 such children, on two nodes, was not disputed.

**Cause.** A kernel computes all its invariants first, and `StaticField.read` makes the copy.

**Fix.** A kernel makes no copy. While the object has none, it reads the original, which is equal, and to which nothing else that the object holds can lead.
If the loop might change something that the field leads to, the kernel takes no iteration until the loop itself has made the copy.
Reading the original [made the opposite mistake](spot-check-disputes-a-kernel-that-reads-a-constant.md), so the second rule now holds for every such field.

**Test.** `VectorizedLoopsTest.anObjectHasTheSameCopiesOfStaticStateWithAKernel`.

**Cost.** A loop that might change a library's static state stays scalar until its object has used that state.
