# Gossip opened a second connection after a reset

**Found by** `HealthTest.aConnectionThatIsResetIsOpenedAgainFromOneEnd`, which failed for about one seed in twenty.

**How it showed.** A node had 23 connections after a reset, where 22 are allowed.

**Cause.** One end of each connection waits for the other to dial. Only routed frames did so, and a digest of gossip that fell due in those milliseconds dialled at once. A trace of the dials showed that.

**Fix.** Gossip waits as routed frames do. News that is sent every way, and probes, still don't.

**Test.** That one, unchanged, whose seed met the case without the fix.

**Cost.** After a reset, gossip to that neighbour may wait for up to 1.5 s.
