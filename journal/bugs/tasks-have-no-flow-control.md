# Waiting tasks were not bounded

**Found by** an independent review.

**How it showed.** Three million unread tasks failed a run in 600 MiB, in which the reference finished.

**Cause.** Tasks run only when no object can, and nothing held back an object that kept starting them.

**Fix.** A shard runs no objects while its unfinished tasks take more than a sixty-fourth of the heap, or 4 MiB if that is more. A task
waits for nothing, so this ends by itself.

**Test.** `OpenMemoryBugsTest.anObjectThatOutrunsItsTasksIsHeldBack`.

**Cost.** A shard can work no further ahead than that. Not measured.
