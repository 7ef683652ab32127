# An audit in parts missed a circle of waits

**Found by.** Reading the code, during the fix of [a merge that never ran](parts-pass-a-merge-that-never-ran.md).

**How it showed.** A caller asks a merge, and tells a quiet sender to close. On another input it first waits for the answer, so the true run is left waiting, with no result.
If the first run's record was passed off as that of the second input, a plain `verify` exited with 1, but every part with 0.

**Cause.** A tape says what an object served and replied, but not what it had received when it sent each request or mark. A part therefore hands over each reply at once.
Every object does just what the record says, given what the others did. That nobody could have gone first shows only if all objects of the circle run together.

**Fix.** An object may wait for its senders, for those that reply to it, and for the wiring's futures. `Circles` finds the strongly connected components of that graph, and the `--part` that picks a component's first object repeats all of it.
So some part runs each circle whole, from tapes that other parts confirm without it.

**Test.** `AuditInPartsTest.somePartFailsARunThatWouldHaveWaitedInACircle`, which failed without the fix.

**Cost.** It is large for a program with feedback. All of `catloss` is one circle, so of four parts one repeats 1,000 objects, and the others 251 each. Samples and `replay`, which don't vouch for the whole run, are as they were.
Every part also reads the tapes of all objects that can reply. By reasoning, today's tapes don't allow leaving out an object of a circle, which might have acted earlier or later.
A logical time on each request, reply and mark would make the parts even again, but needs a new format of tapes.
