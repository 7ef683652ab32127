# `verify` of a stopped run gave up ten seconds after any object ran out of memory

**Found by** a tester of [the fix for work that takes its memory late](verify-fills-the-heap-with-late-allocation.md). It gave no wrong result, but a true record was not confirmed.

**How it showed.** One object asked for more than the heap of `verify`. Another, which needed nothing of it, computed for half a minute and published the only saved result. `verify` failed with the first one's error.

**Cause.** The ten seconds were meant to get a check repeated soon, but applied also where no repetition would follow.

**Fix.** They now apply only if memory ran out after `Relief` had added carriers or widened a lane, and an attempt is left; or while the heap is so full that `Relief` itself gets no memory.
Otherwise `verify` warns, and the others go on for as long as they can move, as they do after an overflow. What they publish can still only confirm the record.

**Test.** `ReliefTest.slowWorkOutlastsAnothersLackOfMemory`, which fails under the old rule.

**Cost.** If a saved result needs the very object that ran out of memory, and another never ends, `verify` now warns that the heap is too small and waits, where it used to fail.
No time limit can tell that from slow work. That was [fixed later](verify-waits-for-a-failed-object.md).
