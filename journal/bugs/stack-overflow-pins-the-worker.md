# A stack overflow left the worker pinned

**Found by** an independent review.

**How it showed.** After one run's endless recursion, later runs on that node could not wait. They failed, or caught the exception and saved wrong bytes.

**Cause.** At the end of the stack, the `finally` block that undoes a pin can overflow too. The count of pins belongs to the thread, which all runs share.

**Fix.** Every slice of objects or tasks goes between `Strand.beginSlice` and `Strand.endSlice`, which both clear the whole strand
and allocate nothing. What else belongs to a worker's thread was read, and is sound:

| state | why |
| --- | --- |
| `Activity.CURRENT` | Set at the start of each slice and task, and cleared at the bottom of the stack. |
| `Waiting.inDoubt` | A stale true costs one look at the stack. |
| `Buffers` | Its scratch space is cleared before use. A spare array has no other holder but a shard that has ended. |
| `FusedSlice.SENDING` | Cleared at the bottom of the stack, with no program code above it. |

A class whose initializer fails belongs to the process, and is another bug (`failed-initializer-disables-the-node`).

**Test.** `MishapsTest.aPinThatAnEarlierRunLeftIsForgotten`.

**Cost.** A few stores in each slice; not measured.
