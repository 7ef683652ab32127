# Every part passed an invented failure of an object with a slash in its name

**Found by.** A tester of the fix for [altered records](whole-audit-in-parts-passes-altered-record.md).

**How it showed.** A run of 2 claims was passed off as one of 9, with a line that said `europe/total` had halted. A plain `verify` exited with 1, but all four parts with 0.

**Cause.** The line could also be read as that of a child of `europe`. Either reading excused unserved requests, but only a part that repeated both objects could refute it, and none did.
A true failure of the child `europe/0` likewise excused a wired object of that name, and a list that was cut short after 10,000 failures excused every object.
If such a child and such an object failed alike, a part that had both failed the sound record.

**Fix.** A part that picks one possible owner of a line repeats the others too. An object of which the record leaves open whether it halted is repeated with its senders, so its tape is not taken on trust.
Equal lines are counted. Only a number, or the short form of a long path, can begin a child's part of a name.

**Test.** `AuditInPartsTest`, whose five altered records of this kind and one sound record failed without the fix, and `TroubleOwnersTest`.

**Cost.** A part of a run with such names, or with over 10,000 failures, repeats more objects.
