# No command reached a grown cluster whose founder was down (open in part)

**Found by.** An independent review.

**How it showed.** A cluster grew from one node to five. With the founder killed, the others elected a leader, but every command
said that no node answers.

**Cause.** A command began with the founders alone, and nothing kept what an earlier one had learnt.

**Fix.** Commands note the other nodes in the cluster's folder (`KnownNodes`), and ask them after the founders. The note is passed
over once a recovery has changed the founders. Nodes note the voters there too (`ClusterNotes`), so a folder that any of them uses is current though no command has run, or its user may not write there.
A neighbour: a node that started while the founders were down did not find the cluster either. It now asks the noted nodes in turn.

**No fix is possible for the rest:** a client that has not reached the cluster since it grew, with a copy of the folder that nothing else has written to. It names no address at which anybody listens, and a client has no port at which the cluster could call it.

In full: in one history the cluster grew to the addresses X, and in another to Y, which has none in common with X. The founder is down in both, and the client has the same files and gets the same silence. So it calls the same addresses
in both, and some choice of X has none of them, unless it calls every address there is. A scan would greet machines that are not the cluster's, and a broadcast ends at the first router. Nothing is lost meanwhile.

**Test.** `FindingTheClusterTest.aGrownClusterIsFoundWithoutItsFounder` and `itIsFoundByCommandsAndNewNodesThoughNoCommandSawItGrow`.
`itIsFoundWithACopyOfItsFolderFromBeforeItGrew` is expected to fail.

**Cost.** One more file in the cluster's folder.

**A second reader** agrees, by reasoning, for a client that has never reached the grown cluster, as in the test. Only a scan or a broadcast could find it. The argument did not cover a client that has, but may not write to its folder.
That one now keeps the addresses in `~/.cache/idem`, at the cost of one file outside the folders that it is given (`itIsFoundByAClientThatSawItGrownButMayNotWriteToItsFolder`, which fails without that). A node is no worse off for an old folder, if it has joined before: its neighbours keep calling it.

**A third reader** agrees with the proof, and found one more case that it does not cover. A folder that `idem cluster issue` wrote after the growth named only the founders. It now gets the nodes that the owner's folder knows (`itIsFoundWithAFolderThatWasIssuedAfterItGrew`, which fails without that).
