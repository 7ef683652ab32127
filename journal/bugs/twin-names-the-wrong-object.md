# A disagreement with a twin named an object that was only sent the difference

**Found by.** A trial of one wrong bit in a book, which named the group.

**How it showed.** In a simulation of sources that stream to a book with one wrong bit, none of 20 seeds named the book. Most named the group, and the others no object.

**Cause.** A history leaves out what an object sends, so only the log of turns can show the book. Turns were compared only if both sides had ended one after the same request, which a streaming
object hardly ever does. And the turn that sent the difference was dropped: it ended in the middle of a request, or after the group had published.

**Fix.** Turns are also compared by the count of requests sent. One that has sent something is logged even in the middle of a request, and each is timed by its beginning.

| change | seeds of 20 that named the book |
| --- | --- |
| None | 0 |
| Compare by the count sent | 1 |
| Also log and time turns as above | 18 |
| Also line the counts up after the book's shard has moved | 20 |

The log is bounded, so a cause that is older than it, or than its shard's last move, is still not found. Nor is an object whose turns never end with equal counts. The original trial was not repeated.

A later change of timing had seed 18 move the book just before the turn that sent the difference. That was its first logged turn on the new node, so nothing earlier could be lined up, and no object was named.
The log now also has each object as it was when it arrived.

**Test.** `TwinTest.anObjectThatWasOnlySentTheDifferenceIsNotBlamed`.

**Cost.** Two more fields in the protocol. A confirmed run logs more turns, so its log reaches less far back.
