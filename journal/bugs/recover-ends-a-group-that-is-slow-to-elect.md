# A recovery ended a sound group that was slow to elect

**Found by** reading the code, after [starved voters were given longer timeouts](overload-keeps-restarting-seats.md).

**How it showed.** `idem cluster recover` chose to make a new group for a voter that named its leader after 9 s. No second group could have served beside it, since every node that answers enters the new era. But running runs would have failed for nothing.

**Cause.** A recovery waited 8 s for a leader, and a starved voter may wait 20 s before it stands.

**Fix.** It first asks each node what the timeouts of its seats allow for, and waits three times the longest of those more, up to a minute. The wait for missing nodes is as it was.

**Test.** `SlowElectionTest`, whose node only answers as a starved voter does.

**Cost.** One new kind of request. Where the voters are starved and the group really is lost, a recovery begins up to a minute later.
