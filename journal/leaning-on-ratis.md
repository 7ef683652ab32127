# Leaning on Ratis
**Problem.** Three parts relied on what Ratis does not promise, and an upgrade could have broken two of them silently.

**Election timeouts** grow with the square of the cluster's size. Ratis reads them once, so `RatisSettings` overwrote two
final fields as nodes joined. The options, all judged by reasoning alone:
- *Hold back a seat's bids* in our own transport. A leader would still step down by the short timeout.
- *Stop a seat that has been outgrown,* and let it be replaced. Each threshold would cost five new seats in the midst of a
  wave of joins, and a spare would have to be told the size before it had the ledger.
- *Go by the founders only.* Chosen. The clusters on which long timeouts were seen to matter, of 600 VMs and of 1,000
  processes, had all their nodes as founders, so nothing changes for them. No measurement had ever asked for more.

The price is that a cluster which grows from a few nodes to many hundreds keeps timeouts of 0.8 to 1.3 s, and may hold needless
elections under load, though the leader now has few peers at any size. That costs only time. It has not been measured.

**`Intake`** holds the division's monitor while the log changes. Without it a seat can confirm an entry that it then replaces, and
Ratis has no hook at that point, so the need stays. `RatisAssumptionsTest` calls Ratis directly, and checks that votes and new leaders
wait for that monitor, that an append changes the log in its caller's thread, and that neither the answer nor the flushed index
comes before the write. It also names the version, since the races were found by reading, and a new one needs reading again.

**`VoteFile`** is the one place that still reaches into a private field, to put itself where `raft-meta` was. It could instead copy
the term after Ratis has written it, before any message leaves. But a seat could then log a term that it had not recorded, unless
Ratis called its listeners in a certain order, which is no more promised than the field; and every election would sync both files.
A missing field stops the seat from opening, and the same test checks that a vote is in our file before it is given.
`ModuleRulesTest` allows no second such class.
