# A new seat with an empty log refused every candidate

**Found by** an independent review.

**How it showed.** On real nodes, a group of three with one wiped disk and one empty new seat had no leader. The simulator's model let that seat vote.

**Cause.** Its configuration is empty, so to Ratis every candidate is a stranger. A candidate also ignores a vote from a seat that says that its log is empty.

**Fix.** That of [the lagging voter](lagging-voter-refuses-new-seats.md). A granted vote no longer names the voter's last entry.

**Test.** `UnknownCandidatesTest`, on Ratis.

**Cost.** None of its own.
