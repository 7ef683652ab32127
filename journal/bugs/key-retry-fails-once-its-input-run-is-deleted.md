# A retry with a key was refused once the run of its `--input-from` had been deleted

**Found by** a tester of the clients.

**How it showed.** The same command exited with 2, and fetched nothing, though its run had finished.

**Cause.** The earlier runs were looked for before the key was.

**Fix.** A deleted run that the keyed run has read is passed over, and its files' hashes come from the keyed run's record. The leader then compares program, input and checks as for any retry. Such a submission is not wired, and can start no run. The first form of this [took other input for the same](key-answers-for-other-input-after-a-deletion.md).

**Test.** `DeletedMeanwhileTest.aRetryWithAKeyGoesOnWithItsRunThoughTheRunThatItReadIsGone`.

**Cost.** None that was measured.
