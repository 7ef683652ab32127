# A voter that is rolled back while its leader is paused undoes no commit

**This is no bug.** `docs/failures.md` listed it as a case in which the group may answer from an older state, and no longer does.

**The suspicion.** A voter acknowledges an entry or gives a vote, is rolled back, restarts and reopens, while the leader or candidate is paused. That one then wakes, and counts a promise that has been forgotten.

**Why it can't happen.** This is reasoning, from `HandshakeReplies.covers`. A restarted replica takes part again in one of four ways.

| way | why the promise holds |
| --- | --- |
| Every voter's node answers its survey. | That includes the paused one, which answers after the restart. It logged the entry, or entered the term, before it asked anybody, so the floor covers the promise. |
| By its lease. | The lease is written before the promise is sent, and does not go back with the disk. |
| A leader replaces it. | The new replica has another id. If the leader is a later one, a majority elected it without the closed replica, and that majority either has the entry or refuses the old term. |
| Of four voters, two that are current answer. | Only this floor can miss the promise. But any two majorities of four share two replicas, so two would have to forget. The second would need the paused one's answer, or the first to be current, which takes a later leader. |

It assumes that one process at a time answers at an address. It does not cover a machine whose *memory* is restored from a snapshot too, since its process never restarts.

**Test.** `OpenGroupBugsTest.aVoterMayBeRolledBackWhileItsAcknowledgementWaitsForAPausedLeader` stages the acknowledgement with two to five voters, and finds no second history. When we let a survey do without one answer, it found one in the pair, though not in the larger groups. The vote was not staged.
