# Voters that were paused again and again had no leader for a minute afterwards

**Found by** a tester of the control group, who once saw no leader for 120 s after repeated pauses. That schedule was not kept. Of some hundreds that were drawn to find it again, the longest waited 60 s, for the following reason.

**How it showed.** Two voters were paused in turns, for 30 s each. When that ended, both ran and answered at once, and neither stood for election.

**Cause.** Two slow answers in a row [count as a delay](steady-delay-stops-the-cluster.md), so the seats were started again with timeouts of one to two minutes.
And timeouts that are too long are [borne for a minute](overload-keeps-restarting-seats.md). A starved machine's own `Stalls` were suspected, but they add at most 20 s: in 160 schedules of short pauses no wait was over 15 s.

**Fix.** A seat without a leader bears for only 5 s an allowance that is more than 30 s above twice what it needs (`Timing`). The restart is the usual one, in which the new server takes over the old one's fence.

**A neighbour.** Only a seat's timer made `Stalls` forget. A node that lost its seat while it was starved would have given its next one the long timeouts, however much later that came. They now lapse when they are read.

**Test.** `SteadyDelayTest.votersThatWerePausedInTurnsSoonElectALeader`, which took 61 s, and `RoundTripsTest.stallsAreForgottenThoughNoTimerTellsOfAnyMore`.

**Cost.** A delay of over 4 s each way that comes and goes may restart a leaderless seat more often. By reasoning, a seat can still keep long timeouts for some minutes if the peer that was slow has died, since only time ends that delay.
