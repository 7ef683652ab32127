# A part failed a sound record with over 1,000 failures of a class whose name is not ASCII

**Found by.** A tester of the fix for [altered records](whole-audit-in-parts-passes-altered-record.md).

**How it showed.** After 1,100 objects had thrown `Überlauf`, a plain `verify` exited with 0, and `--part` with 1.

**Cause.** Only the first 1,000 failures keep their messages. The patterns that relate the two forms of a line took a class's name to be ASCII.

**Fix.** They take any characters but spaces and colons.

**Test.** `TroubleOwnersTest`. Its three names that are not ASCII failed without the fix.

**Cost.** None.
