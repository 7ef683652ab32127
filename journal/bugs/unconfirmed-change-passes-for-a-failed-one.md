# A `delete` that had deleted its run said only to try again later

**Found by** an independent review.

**How it showed.** While the voters could not note their progress, a deletion was committed, and its reply was held back. The command exited with 1, and said "gave up … try again later". Any outage after the commit did the same, to every command that changes something.

**Cause.** Only a submission told an unknown outcome from a refusal. And `cancel`, `retention` and `cluster set` ask the cluster again after their change, and reported a failure of that as their own.

**Fix.** `LeaderClient.ask` says of any change without a final answer that it may have been made, and names it. The three commands say that theirs was made.

**Tests.** `SlowNotesTest.aDeletionThatIsNotConfirmedSaysThatItMayHaveBeenMade` and `SafeguardsTest.settingAnArchiveAgainDoesNotHideARestore` fail without the fix. With a node process whose folder for state had gone, `delete` now says so, and the run is gone afterwards.

**Cost.** None. The exit code is still 1, as for an unconfirmed submission, so a script must look before it takes that to mean no change.

## Going back to an earlier archive
The same review found that `cluster set --archive` fails for an archive that the cluster left before a recovery. The setting is made, and that archive's old mark then refuses every client until `idem cluster recover`, which the message asks for.

That refusal stays, by reasoning. A mark under an unknown leader may be from before the recovery, or from after the backup that the cluster has gone back to. Carrying the count of recoveries from one archive to the next would tell
those apart, unless the archive was off or out of reach at some change. A restored cluster could then overwrite the only mark against it, so this was not built.
`SafeguardsTest.goingBackToAnArchiveThatMissedARecoveryTakesAnother` shows the refusal and its remedy.
