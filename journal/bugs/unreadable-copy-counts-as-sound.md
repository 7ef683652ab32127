# A copy that gave an I/O error was never replaced

**Found by.** An independent review.

**How it showed.** Two of a result's three copies came to give `EIO`. The scrubber logged each, nothing replaced them, and `idem
cluster remove` then took the third away.

**Cause.** A survey listed every file that existed, whatever had happened when it was read.

**Fix.** `BlobFolder` notes a copy that gives an error, or that is corrupt and can't be deleted. It keeps the file, since the
error may pass, but a survey marks it as doubted until it has been read whole or written over, and repair replaces it. A drain
[reads back](remove-trusts-a-rotten-copy.md) the copies that it counts on, and still waits for a blob whose copy on the
leaving disk is doubted. A fetch no longer takes an error on a disk that is not on record for the absence of a copy.

**Test.** `RepairerTest.aCopyThatGivesAnErrorIsReplaced`, which fails without the fix.

**Cost.** A result whose every copy gives an error is waited for until the client's patience ends, as before, and is not called
gone.
