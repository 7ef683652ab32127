# A task is one object

**Problem.** A task was a cell, a name, an activity, an entry in the table of futures and one in a tree. All of them outlived a young collection. When a policy waited for its task, every policy of the shard was suspended
before any task ran, so the results were promoted too, and were read from memory.

**Method.** A sixteenth of `million-short`, cut to 16 periods: 62,500 policies and 248 million requests, on two nodes of two cores and 4 GiB, under async-profiler. The machine was busy, and each figure is one run.

**What the profile said.** Of 494 ns a request, the collector had 154. Tasks' own code had 4, futures 5, copying values 13, and tasks in checkpoints 3. We had blamed queues and tasks for the garbage.
But **70% of all bytes allocated were one scratch array in the vectorized sum,** which [the new compiler](../docs/vectors.md) does not have. Checkpoints' bytes on their way to disk were 7%, and tasks' words 6%.
An eighth of `evening` spent 1,800 ns a request outside its sampling. The JIT had 445, nodes' start and timers 300, the collector 290, checkpoints 240, and tasks with their values and futures only 105.

## Options

| option | verdict |
| --- | --- |
| [Slabs](queues-in-blocks.md#tasks) of 512 tasks, with handles | Not built. The prototype gave them 6 to 8 ns a request over an array for each task. But one handle keeps a whole slab's results, which needs limits, compaction and a share of the backlog. |
| **The task is its own future, and gets a cell only when it is sent or waited for** | Chosen. The collector frees each result with its last reference. |
| Run an awaited task on top of its caller's frames | Not built. A deep caller could then overflow the stack where a task alone would not. |
| **Suspend the caller, run the task in its turn, and resume it** | Chosen for tasks that have lately taken under a 32nd of a slice. The result dies young. |

With only these two, the collector fell from 154 to 117 ns a request, and its young pauses from 22.3 to 17.4 s. That run met more load, and its total did not fall.

Waiting tasks are in sorted runs, and only the runs are in a tree (`BackgroundTasks`). Brief tasks are timed 32 at a time.

**A replay needs the cells.** A restored shard compares its futures with what others saw of them, and results wait for that. A task with no cell would look like one that will never have a value.
So every unfinished task gets its cell before a sighting is heard, and new ones get theirs at once while any is awaited. The earlier tests of this still pass; none was added for a task that starts before the sighting and is sent after it.

## What checkpoints store
A finished task was written as its argument if its shard's tasks were long enough to lend. That stored a new argument where the result was as small, and stored a short task's result though its argument was stored already.
Now the argument stands for the result if it **is stored already, or is at most half as large.** Short tasks may leave 0.1 s of work to do again, and long ones 4 s, as before.
An awaited result is still stored: the main job drops it at once, so nothing would be saved. A shard that is about to move [stores all of them](bugs/move-drops-work-done-ahead.md).
