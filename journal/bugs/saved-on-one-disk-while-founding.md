# A result counted as saved on one disk while the first nodes were joining

**Found by.** An independent review.

**How it showed.** In 9 of 60 simulated foundings of five nodes, with no fault, a result was recorded while one disk held it.

**Cause.** The quorum followed from the machines that had joined. Voters elect a leader before they join, so a cluster of five
could have one member, and a quorum of one.

**Fix.** The leader works out the quorum itself (`Custody`), and counts each first voter that has yet to join as one more machine.
A submission waits until those that have joined can make that quorum, and a blob that was stored on fewer is stored again. A
recovery is sound as it is: its group takes no submission until all the nodes that answered have joined, and no run is running in
it. A run that is submitted that early is still cut into shards for the cores that have joined, which costs only speed.

**Test.** `CustodyTest.nothingIsNamedOnOneDiskWhileTheFirstNodesAreJoining`, over 30 seeds. It fails at the fifth without the fix.

**Cost.** A submission to a new cluster waits for its second machine. If all the first voters share one machine and one of them
dies before it has ever joined, submissions wait until it or another node joins.
