# Children that nobody held filled the reference's heap

**Found by** `SmallHeapTest`, which failed on a busy machine, and then in 1 of 12 repeats.

**How it showed.** A parent spawned children one after another and let go of each. The reference ran out of a heap of 64 MiB.

**Cause.** A map held each child, and a cleaner took it out once its reference was unreachable. So a child was freed only by the *second* collection after that, and only if
the cleaner's thread had run in between. If the collection that found the references dead was the last before an `OutOfMemoryError`, it freed nothing.

**Fix.** The reference itself holds the child, and the map holds it weakly.

**Test.** `SmallHeapTest`, with `Churn.OfFewLargeChildren`. Without the fix that failed in 2 of 10 runs. With it, none of 20 did, nor any of 60 of the first program.
