# Every part passed a merge that would have waited for a silent sender

**Found by.** A tester of the fix for [altered records](whole-audit-in-parts-passes-altered-record.md).

**How it showed.** A record with two results was passed off as that of an input on which one sender never closes, so that the merge serves nothing. All four parts exited with 0.

**Cause.** Marks and closes are on no tape. The merge's part closed the lanes of absent senders, and a sender's part never asked how far its marks had got.

**Fix.** At the end of a part, each repeated sender must have let the last request on a merge's tape pass: it has closed, or its last key or mark goes after that request.
If the merge halted or was left waiting, the sender's first unserved request must go after it. [A mark that comes too late](parts-miss-a-circle-of-waits.md) was a bug of its own.

**Test.** The cases of `AuditInPartsTest` that change `mark` or `stray`. All three failed without the fix.

**Cost.** None. The tapes are as they were, so those of version 0.2.0 are checked in the same way.
