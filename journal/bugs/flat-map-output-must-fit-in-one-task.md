# What a `flatMap` made in one task had to fit in a heap

**Found by.** A tester of what programs compute.

**How it showed.** Two elements each gave a lazy sequence of ten million rows, which `write` was to save. A node of 512 MiB ran out of memory.

**Cause.** A task is cut by its input, and returns all its output at once.

**Options.** A task could return early and say how far it got. But an iterator can't travel, so each further task would make and skip all the rows before, in quadratic time. That was reasoned, and not built.

**Fix.** A task with a `flatMap` weighs one row in 64, and gives up beyond 64 MiB. Its worker then does the same work, and sends it on in pieces of 8 MiB. Neither size follows from a setting, since pieces can move brackets.
The worker keeps nothing of earlier pieces, so it can't tell [what their rows share](../changes-to-shared-values.md). All their arrays and collections count as shared.

**Test.** `LargeCollectionsTest`, with `FansOut` and `ChangesWhatCameInPieces`.

**Cost.** Such a task's first 64 MiB are made twice, and its work is neither lent nor reused. A later function may not change its rows.
