# An index that had been cut short was rewritten for ever

**Found by.** A tester of the streamed compaction.

**How it showed.** A node's index was cut while it was down. After a deletion the node began draft after draft, and kept the deleted run.

**Cause.** A file that is shorter than its noted length counts as damaged. `RecordFile` also said so when it read only the records that had come since the compaction began, and damage there makes that start again.

**Fix.** Only a read from the beginning reports it. The survey has done that, and the index then asks for everything again.

**Test.** `CompactionTest.anIndexThatWasCutShortIsRewrittenOnce`.
