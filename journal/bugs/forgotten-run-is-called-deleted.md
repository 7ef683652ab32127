# A forgotten run is called deleted, if another with its number was

**Found by** a tester of backups and upgrades, by reading.

**How it showed.** A restored cluster gave a number again, and that run was deleted. The client that had submitted the first run of that number was no longer warned that it was forgotten, and was told that it had been deleted.

**Cause.** `SubmissionLog` and `RunOption` judged a deletion by the number alone.

**Fix.** The answer to a submission has the run's serial, the file `submitted` notes it, and a status has the tombstones. A line of version 0.2.0 has no serial, and is judged as before.

**Test.** `SafeguardsTest.aForgottenRunIsNotTakenForADeletedOneThatHadItsNumber`.

**Cost.** A field in a reply, and a longer line, which version 0.2.0 would pass over.
