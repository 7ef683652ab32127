# A leader under overload

**Problem.** On 499 one-core machines the cluster stopped twice, [after a power cut](bugs/a-crowd-of-joins-lets-nobody-join.md) and [after a cut that took two voters](bugs/a-new-leader-obeys-a-stale-verdict.md). Work that waited for the leader was repeated, which made more work, until [the leader was taken for broken](bugs/busy-voters-are-treated-as-broken.md), and a colder one took over.

## The choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| In which order are requests served? | Each class has its part of every turn, voters first. | Strict priority would let clients keep every node out. |
| When has a request expired? | Ten seconds after its last repeat. | A deadline in each frame needs clocks that agree, and callers now listen for late answers anyway. |
| What is a repeat? | An equal change from the same process shares its original's answer. An equal read shares only one that has yet to begin. | Sharing a read that is under way would show a client the past. |
| Where does a joining node get its view? | From the voter through which it joins, which tells the leader what it has. | A neighbour in the grid is not known before the view is. |
| How is a node kept from work until it is ready? | The leader remembers whom it has admitted, and shows the runs a roster without them. | Admitting it as suspected would have cost every join a challenge and a second entry, and a restarted node its shards. A new leader therefore takes the nodes that it inherits to be ready. |
| How are moves put off? | The coordinators are shown the node as it was before the entry. | Holding their updates back would let them propose from a stale state. |
| Which answers need the leader to be confirmed? | Only those that say that there is no more. A saved result is true whoever leads. | |
| Does `NetworkPriority` go? | No. It now spares the control thread too, which had 4% of the core, and lowers the coordinator's, which had escaped it. | The queue orders requests, but gives the network's thread no more of a core, and the lack of that had cost an election. |

A verdict that its own leader commits late is not checked again. A leader without a majority steps down within 3 to 8 s, so such a verdict is never much older than that.
