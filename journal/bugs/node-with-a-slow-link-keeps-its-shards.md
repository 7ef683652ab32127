# A node with a slow link keeps its shards (open)

**Found by** an independent review, which saw that a deleted test had no successor.

**How it shows.** In a model of 32 nodes, every result waits for most of its time for a hop to one node. In 30 s none of that node's 20 shards moves. It costs only time, and was not timed on real machines.

**Cause.** Until [the one rating](../one-rating.md), a node that results waited for was relieved, whatever the wait was for. The rating measures only cores, `Bottlenecks` counts only waits for a core, and `LinkLoads` takes all links to be alike.

**What we tried.** We had `Bottlenecks` count waits for the network too, on nodes of any size. The node then lost most of its shards. But `BottlenecksTest.waitsThatAreSpreadOrThatNoMoveWouldShortenMoveNothing` failed, with five moves.
A trace does not say whether a long hop is the link's fault, or would follow the shards to their next node. A fix needs a rating of links, and a timing on many machines.

**Test.** `LinkLoadsTest.oneWhoseLinkTheyKeepWaitingForLosesMostOfThem` is expected to fail.
