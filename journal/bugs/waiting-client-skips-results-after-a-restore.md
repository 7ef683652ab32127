# After a restore, a waiting `submit --out` left results out

**Found by.** An independent review.

**How it showed.** The cluster listed 300 results, `--out` had 294, and the exit code was 0.

**Cause.** The client followed a run by counting results, and a restored run saves them in another order.

**Fix.** `Follower` knows results by name, passes each on once, and fails if a name comes back with another hash or the number
with another identity. When the count goes back, and always at the end, the client lists the results from the first.
`ClusterClient.listing` begins again if the pages don't fit together. Downloads that failed are tried again from that listing.

**Test.** `RunsTest.aClientThatFollowsARunThroughARestoreIsGivenEachResultOnce`.

**Cost.** One more listing at the end of a run.
