# Leads on answers and hangs

An independent review of `1aa4a72` listed what it had seen once, or only suspected. These are the leads about answers and hangs, checked against the code by reading unless a test is named.

## Fixed
| lead | where |
| --- | --- |
| A lack of memory while a shard is queued or a view adopted; a dismissed shard that starts a fused slice or changes the relay's wants; an outbox of 2^31 words; a failure with a null type | [With the dismissals](bugs/dismissal-becomes-the-programs-exception.md) |
| A lack of memory between a flag and its task | [Timers](bugs/full-heap-ends-a-timer.md), with two more neighbours |
| A failed fetch taken for a lost checkpoint | [Here](bugs/full-heap-taken-for-a-lost-checkpoint.md) |
| A class of the JDK whose initializer ran out of heap or stack | [Here](bugs/failed-initializer-disables-the-node.md) |
| A shard's number from a host, inside the state machine | `Course.isCurrent` checks its range. |
| A false end after a rollback that skips no epoch | `Coordinator` forgets the census of an epoch that was not committed. |
| A large value before the first view | [Here](bugs/large-value-before-the-first-view.md) |
| Chains of forwarded futures | [In a checkpoint](bugs/forwarded-futures-stall-checkpoint.md), and [in the reference](bugs/reference-rewalks-forwarded-futures.md) |
| A task's second cell; tasks without flow control; slack that never falls | [Here](bugs/task-cell-never-forgotten.md), [here](bugs/tasks-have-no-flow-control.md) and [here](bugs/stall-unbounds-every-queue.md) |
| A block of a gibibyte; a failure's text that is too long for the log | [Here](bugs/huge-string-breaks-a-paged-checkpoint.md), and [here](bugs/oversized-entry-hangs-the-run.md) |
| Answers that were not plain Java's; values that can't travel; absent types | [Here](bugs/rewrites-differ-from-java-unlisted.md), [here](bugs/check-accepts-what-cannot-travel.md) and [here](bugs/library-declares-an-absent-type.md) |
| The Hijrah calendar's tables | [Here](bugs/currency-symbol-race.md) |
| The order of a class path; tables that `oasis` ignored; a pipe among the inputs | [Here](bugs/class-path-unlike-java.md), [here](bugs/oasis-takes-amounts-for-ratios.md) and [here](bugs/unreadable-input-link-dropped.md) |
| An input file that was read whole to be hashed | [Here](bugs/unread-input-must-fit-the-heap.md) |
| An uncommitted end that outranks a committed one | `RunListing` prefers a confirmed end with as many results. |

## Proved
A tester's later lead: [a stall was undone only in a quiet run](bugs/stall-waits-for-a-quiet-run.md), which could also keep a replay with less credit from catching up. Both are fixed.

## Dismissed
- **A deadlock of class initializers in a restore.** [None was found](class-initializers-in-a-restore.md).
- **A formatter's cache of zones' names.** A static formatter that has parsed such a name, and a copy for another locale, give Java's answer across restores (`AsInPlainJavaTest`). A race between two objects was not staged; an entry that it lost would be computed again.
- **An inbox's attached futures, after a replay or a restore.** Reading needs only that the queued words' futures are a subsequence of those attached, by name. Every segment lists all of its own, so a repeat only adds some, and a run that is cut by an overlap
  keeps its future. A checkpoint has the list from the one being read onwards, and it is dropped only when the queue is empty.
- **An upload that begins again after each reset.** That costs time only while the resets go on.
- **Trial placers that made no progress.** A round of moves now waits for the last one's shards to run, and none of [10,000 schedules](ten-thousand-schedules.md) was stuck in that way.

## Neither proved nor dismissed
- Two runs that are both on a node's cores when it restarts for a full heap are not blamed (`Suspects`), so it may restart without end. Two tries did not show it.
- After a restart of 160 nodes, nobody found the new leader for 22 s, once. After resets on a grid, a node stayed suspected for 15 s, once.
- A run once saved nothing for 80 s through six recoveries. Over 30 nodes to set aside may take many minutes.
- Pins alone may fill a backlog of a few kilobytes. The check of protobuf gave no verdict in a minute.
- A warm-up may take the port of a node that has yet to start.

## Limits, by reading
None of these was staged again. Each would end in an error or cost time, and give no wrong answer: a shard's checkpoint holds at most 2 GiB of new bytes;
a call of the JDK that never returns keeps its thread; and a checkpoint's age shows as 0 while no node with shards answers.
One more, that a chain of 50,000 children needs gigabytes for their names, was [staged and fixed](bugs/names-of-deep-children-fill-the-heap.md).
