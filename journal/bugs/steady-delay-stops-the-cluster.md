# A steady delay stopped the cluster

**Found by** an independent review.

**How it showed.** With 300 ms each way no node but the leader could join. In the simulator, no run went on from 800 ms.

**Cause.** Every timeout was fixed, and a late answer was thrown away: 500 ms to find the leader, 2 s for most calls, and about 1 s in
Ratis for votes and heartbeats.

**Fix.** The transport times every answer, also one whose caller has given up. `RoundTrips` believes in a delay once two round trips in
a row have taken over 250 ms, so that a pause does not count, and forgets it at the first quick answer. It adds four times the excess
to each call's timeout. Ratis reads its election timeouts once, so a seat that has no leader is started again when they no longer suit
the delay (`HeldSeat.restartIfMistimed`). The delay also lengthens the
simulator's model of those, the waits of `SeatKeeper`, and the time that a silent node is given before it is accused and suspected. Neighbours:

- A client waits up to 10 s for a leader, whose answer needs the other voters. It goes on looking for a successor meanwhile.
- A fetch gives the control group longer after each question that it did not answer in time.
- A connection is not idle before its first frame has come, and a second attempt to connect has 5 s.
- A local cluster's start is allowed longer by the delay that was injected.

Left: the kernel gives up on data that is unconfirmed for 5 s, which is what ends a partition quickly. A real network must stay under
that. Injected delays are above TCP, and delays below it were not tried. Longer delays met [another wall](long-delay-keeps-the-cluster-unsettled.md), since removed.
While a delay begins there may be elections and false verdicts.

**Test.** `SteadyDelayTest`, on whole simulated nodes, and `SlowNetworkTest`, on Ratis. `RoundTripsTest` shows that a pause lengthens nothing.
Six real nodes also finished `hello` with 2 s each way, in about three minutes from their start.

**Cost.** No format or protocol changes. Under a steady delay, a node that falls silent is replaced later, in proportion.
