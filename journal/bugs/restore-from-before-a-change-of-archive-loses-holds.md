# After a restore from before a change of archives, the messages went in a circle, and the way out lost the holds

**Found by** a tester of the operator's tools.

**How it showed.** A cluster got a second archive, a run was held, and the disks went back to before both. `recover` advised `cluster set`, which advised `recover`. With the folder's line taken out, the recovery read only the first archive, gave no warning, and the hold was lost.

**Cause.** A recovery chose its witnesses as any command does, and those refuse a folder that names another archive than an operator has chosen. The mark of a replaced archive counted only for the fence.

**Fix.** A recovery reads and acknowledges both archives (`ClusterSafeguards.witnessesOfARecovery`). It warns if the disks' archive was replaced, and says how to name the later one.
It does not follow a name in that mark, or set the later archive itself, since any reader can write to a witness.

**Test.** `SafeRecoveryTest.itTakesThemFromAnArchiveThatHasReplacedTheBackups`.

**Cost.** One more request to each archive in a recovery.
