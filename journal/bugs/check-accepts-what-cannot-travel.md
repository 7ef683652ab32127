# The check accepted two values that no executor can send

**Found by** an independent review, as leads, and proved by a tester of the engine and the check.

**How it showed.** A record of 253 `int`s halted its sender with "bad parameter count", and one of 127 `double`s was called a malformed class.
An array such as `new LinkedList[1]` in a request of the wiring's ended the command with a bare exception.

**Cause.** The constructor that copies a record has one more parameter than the record, which passed the JVM's limit. The wiring's copy did not ask whether an array's class can travel.

**Fix.** The first two are refused as `too-large`, and the array as `not-a-value`, by the same list of classes that the engine uses.

**Test.** `TravelTest`.

**Cost.** Such a wide record is refused even if it is never sent.
