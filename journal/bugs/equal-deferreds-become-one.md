# Two Deferreds of equal values became one

**Found by.** A tester of what programs compute.

**How it showed.** A function captured two ready maps with the same entries in two orders. It got the first twice, and paid `80 80` for `80 20`.

**Cause.** `Closure` gave equal futures one slot, and a ready future is equal to another if their values are.

**Fix.** Each ready future has its own slot. Repeats still don't count towards a stage's weight, which would have moved the brackets of sound programs.

**Test.** `Datasets.CapturesEqualDeferreds`.

**Cost.** A ready value that two functions of a stage capture is copied twice, as any other capture is.
