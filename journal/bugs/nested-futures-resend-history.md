# A chain of futures was sent whole with every message

**Found by** an independent review.

**How it showed.** A history in which each entry holds the future of the one before took time and traffic in the square of its length.

**Cause.** A message brought every small value that its futures led to. Only each value had a limit, and not their sum.

**Fix.** A message only names a *link*, which is a small value that mentions other futures, if that leads to over 512 words (`ChainCuts`). The receiver treats it as it would a large value: it pins it, and
fetches it when it is read. A parcel brings up to 2,048 words of the chain along.

The difficulty is that a home forgets a small value as soon as nobody lacks it. So a link may be named only while its home is sure to have it.

- A shard that once lacked another's link goes on pinning it, for as long as its objects or queues lead to it. Its checkpoint has the value all the same, and says which links it has pinned.
- A home keeps its own links that its objects lead to, those behind any pinned future, and those that it has named since its checkpoint. It names none that a replay might not put in its table.
- A link that came as a copy is copied on. It came in a piece of bounded size.

Two simpler rules were rejected on paper. To call a cell large by what it leads to depends on timing, and shards that disagreed would name what its home had forgotten. To call every link large makes each kept link
pin the next, so that a stream would be forgotten one link to an epoch.

Neighbours: each tail of a stream that was computed ahead, lists of futures of lists, and parcels all go through the same decision. Left, by reasoning: a dropped history that is cut between several homes is
forgotten one cut to an epoch, as a chain of large values always was.

**Test.** `FutureChainsTest`: the bytes of a history and of a stream's tails, and both under random schedules. Those caught each of four rules above being taken out, two of them only in thousands of schedules, so `FutureTableTest` has a case for each of those two. The reviewer's script exits with 0.

**Cost.** A round trip for a reader of a named link. Pins for the links that objects hold, whose homes keep them meanwhile. No layout changed. The time was not measured.
