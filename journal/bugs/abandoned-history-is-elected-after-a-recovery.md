# A disk of an abandoned history was elected, and denied a saved run

**Found by** a tester of the control group.

**How it showed.** Three voters were restored and recovered, and saved a run. After a power cut they elected a fourth, from after the backup, which told clients that there was no such run.

**Cause.** The two histories shared their seats' names and their terms, and surveys compared marks by position alone. The leader served before it had seen any voter's mark.

**Fix.** A survey gets whole marks. One that has gone past another's latest recovery without knowing of it is of an abandoned history: its disk counts as empty, and gets no floor itself.
Apart from that, a leader confirms each read and submission only with voters whose marks its ledger includes.

That still let the wrong history be elected if there had been no recovery, or the marks had yet to hear of it. It answered nobody, but it overwrote the voters' logs.
So a seat now says which leaders its log has (`Replica.draws`), in surveys and when it stands:

- A node gives no vote to a log that lacks the leader of its mark. In one history such a log could not win anyway.
- A log that has got as far as a mark, and lacks its leader, is of another history. Each of the two disks counts the other as empty, so only a history with a majority of its own is elected.
- That leader judges the marks that its node passed over by its ledger, before it answers anybody. It halts, with its log whole, unless a recovery has given those up.
- A recovery at a higher version no longer passes for the later if its log lacks the other recovery. The one with a majority is elected, and [gives the other up](second-restore-lets-a-disk-halt-the-cluster.md).

**Test.** `SecondHistoryTest.aDiskOfAHistoryThatWasLeftAtARestoreNeverAnswersForTheCluster`, and there also `aDiskOfAHistoryThatWasLeftAtARestoreIsNotElectedThoughThereWasNoRecovery`,
`norIsItWhenTheMarksHadYetToHearOfTheRecovery` and `aCandidateThatLacksTheLeaderOfANodesMarkIsNotHeard`. `HandshakeRepliesTest.aHistoryIsNotGivenUpForOneThatWasRecoveredAtAHigherVersionButLacksItsRecovery`.

**Cost.** A submission takes one more round trip among the voters. Answers to surveys carry the mark. They and requests for votes grow by about ten bytes for each leader that the cluster has had, and a reopened seat reads its log once more.

The tester's script was run with the cluster's folder restored too, since [the mark of growth](two-old-founders-of-a-grown-cluster.md) otherwise keeps the restored three closed:

     c.restore(0, 1, 2)
    +[os.remove(f) for f in glob.glob(c.conf + "/growth-*")]

Since that mark is also in their memos, it now deletes those too, as a reboot would, and exits with 0.
