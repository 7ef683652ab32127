# Voters whose syncs were slow elected nobody

**Found by** a search for why `HungBlobSyncsTest` had once found no leader in 60 s on a busy machine. Its log showed 17 terms in the first 8 s.

**How it showed.** With 100 ms added to every sync, three new nodes had no leader after 60 s, though all were up and in touch. Nor had they with 250 or 500 ms.

**Cause.** A vote takes about five syncs in a row: the candidate's two copies of its own vote, and the voter's two and `raft-meta`. A replica that has just started waits 100 to 400 ms for votes, and any other at most 1.3 s.
Timeouts grow while answers come late, but one quick answer ends that, and each vote follows a pre-vote, which syncs nothing. So they never grew.

**Fix.** `RoundTrips` keeps the times of votes apart. Two in a row of over 250 ms lengthen the timeouts of elections, in the way that a slow network does. A candidate times the whole vote, and a voter its own part.
At first only candidates did. With 300 ms for a sync, an election then took about 30 s or more, since each replica had to fail twice by itself. It now takes 15 to 20 s.

**Test.** `SlowVotesTest`, which failed twice of two without the fix, and a case in `RoundTripsTest`. With every sync slowed by 100 or 300 ms, a cluster was founded in 12 and 45 s, and then finished a run.

**Cost.** After two slow votes, a replica that has no leader starts again with longer timeouts. Ratis is then slower to replace a silent leader. The failure detectors wait no longer than before. No format or message changes.

**Left.** The failed test's disk was not measured, so that this was its cause is an inference.

## Slower still
A tester of the promises slowed each sync by 700 ms, and killed the leader. There was none for over 240 s. A voter's three syncs outlasted the 2 s of the call, however long Ratis would have waited.
A call for a vote now has 16 s, also by a detour. `SlowVotesTest.soIsOneWhoseVotesTakeLongerThanAnyOtherCallMay` fails without that.
On a busy machine, the tester's script then had a leader after 53 s, and after 115 s with 1.5 s for a sync, in one run each. Slower disks were not tried.

## An election that took a minute
That test then failed now and then, twice in ten runs side by side: no leader answered within a client's 60 s. Six of the others took 45 to 59 s.

After two slow votes, a replica still waited for as long as its new allowance, 10 to 16 s, before it started again with it. That wait is meant for a delay that comes and goes, but here no election could succeed meanwhile.
A replica without a leader now starts again at once if two votes in a row have outlasted its allowance by a second (`ElectionTimeouts.isOutlastedBy`). With that alone, twenty runs had a leader after 19 to 57 s.

In the slowest, a node had stood in one term and voted in the next, and had counted those votes apart. It learned a round later than the rest, and its failed bid reset their long timers. A node now counts each vote that it asks for as its own too.
Twenty runs on a busy machine then had a leader after 20 to 30 s. A tester measured 37 to 120 s with such syncs under load. `SlowVotesTest` is unchanged, and `ElectionTimeoutsTest` and `RoundTripsTest` have a case each.

**Cost.** A starved node that has no leader, and has seen two votes of over a second, starts its replica again sooner than it did. No format or message changes.
