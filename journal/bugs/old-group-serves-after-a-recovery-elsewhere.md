# After a recovery at new addresses, the old machines served a second history (open in part)

**Found by** an independent review.

**How it showed.** The old voters came back by themselves, elected a leader, took runs, and told a client with the updated file that a saved run did not exist.

**Cause.** Only a greeting tells a node of a recovery, and neither side had cause to call the other. Clients took a leader of any era.

**Fix.** The ledger keeps the addresses that did not answer the recovery, and the leader greets them in turn (`Latecomers`). The recovery writes its era into `cluster.properties`.
A node turns away a client of a later era, and the next recovery begins an era after that one. A client with the old file can still be served by the old group until the greeting comes, which matters only if that takes longer than their election: with many such addresses, or a cut.
A node that starts with a file that names a later era enters that era before it opens its port. So the old group never forms where the file is shared, or has been copied to the old machines.

**No fix is possible for the rest:** old voters and a client that all have the old file, before any recovered node has reached them. The recovery changed no byte that they can read,
and no message of it has come. So they are in the very state of a cluster that has only restarted, whose majority must serve. Only waiting for every machine on which a recovery might have been made would tell the two apart, and any machine may be that.

**Test.** `SecondHistoryTest.theOldVotersAreToldOfARecoveryAtNewAddresses` and `aClientThatKnowsOfARecoveryIsNotServedByANodeThatDoesNot`.
`ReturningDiskTest.aDiskThatIsRestoredFromBeforeARecoveryStaysInTheLaterGeneration` has the node's file. `SecondHistoryTest.anOldVoterThatNoRecoveredNodeReachesServesNobody` is expected to fail.

**Cost.** A new entry, and a list in the ledger. The leader of a recovered cluster dials four of those addresses a second, for good. Founding a cluster afresh with the same file means deleting its line `era=`.

**A second reader** agrees where no recovered node is up and in reach, as in the test. But the argument did not cover a greeting that was merely slow to come. Each address that had missed the recovery took a turn, even after its node had
returned, so with 300 of them an old voter was called once in 75 s, and an election takes about one. Nodes that are live now take no turn, and the first five of the rest have a round of their own. Those are the founders, unless they are back.
`SecondHistoryTest.theFoundersAreCalledOftenHoweverManyNodesMissedTheRecovery` fails without that. It costs up to four more calls a second. Old voters that are none of those five, in a large cluster, still wait for their turn.

**A third reader** tried to refute the proof, against the code and a tester's case on real processes. There, two of three voters die, and the third is recovered and saves a run. It is replaced by an empty machine with the old cluster folder, and the two return.

The conclusion stands, but one premise above is wrong: a restarted majority need *not* serve, and in Idem it does not. It waits until every voter's address has answered, so the two stay closed while the recovered node is merely down (`MemoTest.votersThatWereAllDownDoNotReviveAGroupThatWasRecoveredWithoutThem`). The proof needs all of these:

1. A recovery may go ahead without a majority of the old voters. That is its purpose.
2. Nothing that the recovery wrote can be read by the old voters or the client: no recovered node, data folder, cluster folder, folder of `--state` or archive.
3. After a power cut, the voters go on by themselves once all of their addresses answer.
4. For the tester's case only: they do so even if a minority answers with empty disks.

By 1 and 2, the old machines read the same bytes and get the same messages as after a power cut with no recovery. By 3 and 4 they serve then, so they serve here. Clocks don't help, since a power cut may last as long.

**An attempt without the fourth.** We made `HandshakeReplies` count a disk with no replica and no watermark as silent. By reasoning, that keeps the tester's group closed. But a power cut with one lost disk then needs a recovery, which ends the running runs.
Eight of the 15 cases of `HandshakeRepliesTest` and two of `QuorumTest` failed, since an empty disk is promised to catch up. Nor does it close the hole: with a backup in place of the empty disk, or a recovery from a node that did not vote, the first three assumptions suffice. It was not kept.

Only a witness outside these machines breaks the second assumption. That is what [the archive](../../docs/archive.md#the-archive-as-a-witness) is for, and the tester's cluster has none.

**The old voters now call too.** The proof did not cover a recovered server that is up, in reach and in their ledger, but has no leader to call them. A leader whose group has been down now calls every such server, and serves no client until each
call has ended (`RollCall`). A node that has heard of a later era answers nothing while it stops. `MissedRecoveryTest.votersThatStartAgainCallItBeforeTheyServe` fails without that.
It delays the first answer by up to 2 s for every 64 servers that are silent. A server that takes longer can't be told from a dead one. The tester's script still shows the bug, since nothing recovered is up in it.

**Ended** by giving up the first assumption: a recovery now [fences the old group or is refused](../restores-and-fences.md#fencing). If the old voters were named as destroyed and start all the same, that is the open bug [`false-destroyed-gives-two-groups`](one-false-destroyed-gives-two-groups.md#what-is-left).
