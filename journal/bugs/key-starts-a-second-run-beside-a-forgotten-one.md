# A key started a second run while a live disk knew the first

**Found by** a tester of the store.

**How it showed.** A cluster was recovered from a disk that had missed a run with a key. The other disks returned. Before the second recovery, `submit --key` warned of a forgotten run, and started another.

**Cause.** Only the ledger's runs were searched for the key.

**Fix.** A disk now tells the leader how each of its runs was submitted. The leader refuses a key that a forgotten run has, or may have since no disk knows its origin. It also holds back any new key while a disk that is on record
as ahead has not reported to this leader, and refuses it if that disk is down. A key that is used again before any such disk has returned can't be known, so the next recovery's report names the two runs.

**Test.** `TrueRecoveryTest.aKeyStartsNoSecondRunWhileADiskKnowsItsFirst`, which fails without the fix.

**Cost.** Those submissions wait for a recovery, or for `remove --lost`. A disk's report has each run's name and key.
