# Tasks that piled up behind an endless one stopped their shard

**Found by** an independent review, of the limit on waiting tasks.

**How it showed.** Once the tasks behind one that never ends took over 4 MiB, no object of that shard ran again. Sixteen tasks were never held back, however large. And objects whose
tasks had all finished stood still until the next tick.

**Cause.** Only the oldest task that nobody awaits runs, on the whole node. The limit was looked at only between slices, and not at all for so few.

**Fix.** While there are too many, `TaskQueue` runs them one by one as if they were awaited, so that no other shard's go first. When one has run for a second, the next is begun beside it, and
no longer counts. The wait doubles with each, so few long tasks hold their working memory at once. Sixteen or fewer may take a sixteenth of the heap. An object is suspended as soon as it has started one too
many, and is woken as soon as there is room.

Left: a callback that can't be suspended still starts all its tasks at once.

**Test.** Four cases of `HeldBackTest`, one of which has sixteen tasks and then seventeen.

**Cost.** Where tasks are over the limit, a checkpoint stores the results of those that were hurried, and not only their arguments. Not measured.
