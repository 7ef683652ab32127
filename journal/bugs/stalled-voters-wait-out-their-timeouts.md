# After stalls, voters waited out their long timeouts though the leader had stepped down

**Found by** [an audit](../promises-at-462ab015.md), which paused three voters for 1.5, 4 and 6 s in a row, and then saw no leader for 22 s.

**How it showed.** We repeated that twice in a row on three processes that shared a core. The second time a client gave up after 10 s, though all three were running and in touch.

**Cause.** A leader steps down after a pause of over 5 s. Voters that have stalled lately start again with [timeouts of four times those stalls](overload-keeps-restarting-seats.md), so that they keep their next leader.
Ratis also waits that long before anybody stands, which was 8 to 17 s here. A dead leader is succeeded at once, but nothing did that for one that had stepped down.

**Fix.** A leaderless voter surveys the others anyway. If all answer, none leads, and none has a later term than the last entry's, that term's leader has stepped down and nobody has stood since.
The first voter with the longest log then stands at once (`ElectionUnblocker`). That raises its term, so it does so only once, and slow votes are not broken off.
Capping the timeouts would have brought back the elections that they prevent.

**Test.** `SuccessionTest.votersWithLongTimeoutsDoNotWaitForThoseOnceTheLeaderHasSteppedDown` fails without the fix on its third seed, where all three replicas start again. `ResignedLeaderTest` has Ratis's side.

**Cost.** None that we know of. If a voter is silent, or that one bid fails, the others still wait for their timeouts.
