# A hole in a voter's log brought a deleted run back

**Found by** a tester of the fix for [a sector of zeros](zeroed-sector-cuts-the-log.md), which had caused it. It was never released.

**How it showed.** A run was deleted while a voter was down whose log had a hole before that run's submission. The first recovery left the run out. The second listed it as queued, and it ran again.

**Cause.** The reader listed the runs after the hole without serials, since their numbers are unknown. That listing reached the index, where the tombstone did not match it.

**Fix.** What follows a hole now gives only the means to start a run, and no listing. So a run comes back only if an index has it, with its serial.

**Test.** `DamagedLogTest.aRunThatWasDeletedWhileTheDamagedVoterWasDownStaysDeleted`, which fails without the fix.

**Cost.** The file `starts` on that disk may keep the hashes of such a run's program and input after its deletion.
