# A new leader obeyed a stale verdict, and told its client nothing

**Found by** `night` under the standard faults on 499 one-core machines.

**How it showed.** A cut took a tenth of the machines, and the leader's majority. Nine seconds after it had healed, the next leader moved 469 shards off nodes that were back. In the 36 s for which that one led, the client heard of no result, though the ledger took 24.

**Causes.** The old leader's verdict was in the log, and was committed by the new one, whose coordinators acted on it at once. And each answer to a waiting client took three rounds among the voters, one after the other, and began again if any failed. After a change of voters the client also asked for a status before it delivered anything.

**Fix.** An inherited suspect keeps its shards until it has failed the new leader's challenge (`Readiness`, `CutDetector`). A followed run's results are confirmed and noted side by side as they are saved, and a client that lacks some of them gets them at once (`Watches`). The client fetches them before it asks for that status, if it knows a voter that holds them. [The design](../a-leader-under-overload.md) has the numbers.

**Test.** `NewLeaderTest.nodesThatAreBackFromACutKeepTheirShards` and `BusyLeaderTest.resultsThatHaveBeenConfirmedNeedNoFurtherRoundAmongTheVoters`. `bench/overload cut` stages it with real processes.

**Cost.** If a leader falls between a true verdict and the move that follows it, the shards wait about 2.3 s longer.
