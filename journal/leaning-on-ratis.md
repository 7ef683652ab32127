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
elections under load, though the leader now has few peers at any size. That costs only time. In the simulator, a cluster that grows from 5 nodes to 100 holds none
while the new nodes are 100 to 1,000 times slower (`HealthTest`). It held one when the voters were 10 to 100 times slower too: the leader's core was
full for four seconds, and two followers heard nothing for over three. To do without that one, a seat would have to bid only when its own judge misses the leader, and
`Mandate` would need an adaptive timeout too. We have built neither.

**`Intake`** holds the division's monitor while the log changes. Without it a seat can confirm an entry that it then replaces, and
Ratis has no hook at that point, so the need stays. `RatisAssumptionsTest` calls Ratis directly, and checks that votes and new leaders
wait for that monitor, that an append changes the log in its caller's thread, and that neither the answer nor the flushed index
comes before the write. It also names the version, since the races were found by reading, and a new one needs reading again.

**`VoteFile`** used to put itself where `raft-meta` was, through a private field. Copying the term after Ratis had written it seemed no better,
since a seat could then log a term that it had not recorded. But every call passes through `CarriedRpc`, and says itself what the seat is about to promise. So
the file is now written from the calls: a leader's term before Ratis sees its call, and a vote before it leaves. `raft-meta` is made from it when the seat opens.
`ModuleRulesTest` allows no class to reach into a library's fields.

What is left to lean on is pinned by `VoteFileTest`: the format of `raft-meta`, and that a seat which elects itself without any call is told so before it logs.
The price is a third sync in each election, and that Ratis needs a free block for its own file. So `Voter` compares
the term that Ratis holds with the one that it has written, and if they differ for 2 s closes the seat, which then gets room from the reserve. That took three tries. Comparing them under
Ratis's monitor closed healthy seats, since a candidate raises its term under another lock. Comparing them only when a call had failed missed a candidate whose own election
had died of it, and 18 of the sweep's 245 trials on these files failed. Four of those were a lone founder that began its log with no vote file, so a seat now has one from the start.
