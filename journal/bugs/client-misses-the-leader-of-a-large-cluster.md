# `status` said at random that a large cluster had no leader

**Found by.** An independent review.

**How it showed.** With the first machines of a large cluster silent, some calls of `status` found no leader in 10 s, and every
command took 16 s or more.

**Cause.** A client searched as thriftily as a node, of which hundreds may search at once: in 10 s it asked two nodes besides the
first voters. The check before it had found a node that answers, five at a time and with 10 s for each five, but threw that away.

**Fix.** `Reach` doubles how many it asks after each half second of silence, and returns the node that answered. A client asks
that one in every search, and five others from its second on. The page's neighbour, a new leader whose own first join is turned
away, was not looked into.

**Test.** `LeaderSearchTest`, and `ConnectivityCheckTest.manySilentNodesAreNotWaitedForInTurn`.

**Cost.** A client opens a few more connections while it finds no leader.
