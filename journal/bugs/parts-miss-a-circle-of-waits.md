# An audit in parts misses a circle of waits

This bug is open.

**Found by.** Reading the code, during the fix of [a merge that never ran](parts-pass-a-merge-that-never-ran.md).

**How it shows.** A caller asks a merge, and tells a quiet sender to close. On another input it first waits for the answer, so the true run is left waiting, with no result.
If the first run's record is passed off as that of the second input, a plain `verify` exits with 1, but every part with 0.

**Cause.** A tape says what an object served and replied, but not what it had received when it sent each request or mark. A part therefore hands over each reply at once.
Every object does just what the record says, given what the others did. That nobody could have gone first shows only if all objects of the circle run together.

**Why it is open.** By reasoning, a part that leaves out one object of the circle can't tell this record from a sound one, in which that object acted earlier.
So with today's tapes, a part would have to repeat all objects that could wait for each other. A caller and an object that replies to it always could.
A fix needs a logical time on each request, reply and mark of a tape, which would do nothing for the tapes that exist.

**Test.** `AuditInPartsTest.somePartFailsARunThatWouldHaveWaitedInACircle`, which is expected to fail.
