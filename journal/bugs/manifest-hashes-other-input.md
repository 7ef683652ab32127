# A manifest could name an input that the results did not come from

**Found by.** An independent review.

**How it showed.** A file that was replaced during the check was recorded with its old hash, and `verify` could be made to confirm
that.

**Cause.** The hashes and the wiring each listed and read the folder for themselves.

**Fix.** The folder is listed once. `HashedInput` hashes the bytes that it hands to the wiring, and afterwards the files that
nobody read. If two reads of a file differ, or one fails, the command exits with 2, even if the program caught that. `verify` uses
one such input for all its reads. The jar is read before the check and after it, and must be the same.

**Test.** `TrueRecordsTest.theManifestHasTheHashOfTheBytesThatTheWiringRead`.

**Cost.** Hashing no longer runs beside the check; not measured.
