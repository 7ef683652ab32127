# One slow node delayed the verdicts on all the others

**Found by** a tester of the fixes for delays.

**How it showed.** After one node had had a delay of 7 s, and had been killed, a paused node was suspected after 61 s instead of 2.

**Cause.** It came with [the fix for a steady delay](steady-delay-stops-the-cluster.md). Every wait for a node was lengthened by the most that any peer needed,
and that outlasted the peer.

**Fix.** Judges, the leader's verdicts and `SeatKeeper` ask `RoundTrips` about the one node that they wait for. That is its own delay. Most nodes are never called,
so another peer's delay counts too, but only if no other process has answered quickly since: it may then be the whole network's.
Elections still allow for the slowest peer, but only [once they have failed](overload-keeps-restarting-seats.md).

**Test.** `SteadyDelayTest.aSlowNodeThatHasDiedDoesNotDelayTheVerdictOnAnother`, which was an expected failure, and a case of `RoundTripsTest`.
`aRunEndsThoughOnlySomeNodesAreSlow` guards what the old rule gave for nothing.

**Cost.** A slow node that is no voter is suspected sooner than it was while some voter was slow too. No format or protocol changes.
