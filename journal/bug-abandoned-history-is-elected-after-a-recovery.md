# A disk of an abandoned history was elected, and denied a saved run

**Found by** a tester of the control group.

**How it showed.** Three voters were restored and recovered, and saved a run. After a power cut they elected a fourth, from after the backup, which told clients that there was no such run.

**Cause.** The two histories shared their seats' names and their terms, and surveys compared marks by position alone. The leader served before it had seen any voter's mark.

**Fix.** A survey gets whole marks. One that has gone past another's latest recovery without knowing of it is of an abandoned history: its disk counts as empty, and gets no floor itself.
Apart from that, a leader confirms each read and submission only with voters whose marks its ledger includes. So without a recovery, or within a second of one, the wrong history may still be elected, but it halts without answering.
Left: it has then overwritten the voters' logs, so the next recovery takes their runs from the indexes, and ends those that were running.
If both histories have been recovered, the one whose recovery ended at the higher version passes for the later. By reasoning, the other's voters then stay closed while that disk runs, and make no seat again.
It is elected only by a majority of its own disks, and halts when the others ask to join, which keep their seats.

**Test.** `SecondHistoryTest.aDiskOfAHistoryThatWasLeftAtARestoreNeverAnswersForTheCluster`.

**Cost.** A submission takes one more round trip among the voters. Answers to surveys carry the mark.

The tester's script was run with the cluster's folder restored too, since [the mark of growth](bug-two-old-founders-of-a-grown-cluster.md) otherwise keeps the restored three closed:

     c.restore(0, 1, 2)
    +[os.remove(f) for f in glob.glob(c.conf + "/growth-*")]
