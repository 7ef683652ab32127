# A grid of neighbours

**Problem.** On [600 VMs](six-hundred-machines.md) every node talked to every other, and 15 to 50 of them lost links to some
peers. A thousand processes on one machine can't hold a socket for each pair either.

**Choice.** Above 48 nodes, each connects to its row and its column, and to the voters: about 53 peers among 600. Places are
the order in which addresses first joined, laid out in shells, so growth moves nobody. A frame names its whole path, by
hashes of addresses, so nodes with different views still agree on it. Pairs avoid a voter as their corner where they can.
Checkpoints and results go to the next nodes in the row.

**Who notices a failure?** These options were weighed by reasoning, and only the last was built.

| option | against it |
| --- | --- |
| Neighbours ping each other, and spread the news | It costs packets while idle. When processes are starved, every link looks dead at once, and the news adds to the load. |
| A corner tells the senders when its next link fails | It must remember them. A paused corner tells nobody, and a lost notice needs a timeout anyway. |
| The two ends number their frames and confirm them | It costs 49 bytes a frame, 8 more for each corner, and a receipt when no other frame goes back within 0.2 s. |

With numbers, a death, a full queue and a one-way cut all look alike, and exactly the pairs that lost something are reset.
Both ends are told: a sender must probe its links, and a receiver must subscribe again to the futures that it awaits.

**No storms.** A silent path stays in use until a scout returns along another, so a paused or starved receiver causes no
resending. Time is counted in ticks, which slow down with the process. Each false alarm makes the whole node more patient,
each change of path makes that pair more patient, and a node sends about 640 scouts a second at most.

**Fewer writes.** A node that writes to many neighbours waits between two writes to the same one, 0.25 ms for each busy
neighbour beyond four. That is up to 11 ms a hop among 600 nodes. A receipt waits 0.1 s for a write to share.

**Measured** on one shared and heavily loaded 32-core VM, over loopback without TLS, in single runs. The seconds mostly show
that load; trust the other columns more.

| `medium` | seconds | core-seconds | GB sent | writes | a node's connections, median |
| --- | --- | --- | --- | --- | --- |
| 16 processes, direct | 15.8 | 225 | 5.0 | 226,000 | 38 |
| 16 processes, grid | 10.4 | 253 | 7.8 | 231,000 | 14 |
| 64 processes, direct | 34.0 | 525 | 7.9 | 1,218,000 | 129 |
| 64 processes, grid | 22.6 | 496 | 10.7 | 861,000 | 22 |

The connections include a client's, and the second one of two nodes that dialled each other at once. The 64 direct
processes changed 20 paths with no fault injected, and the 64 in a grid none.

We also ran 400 transports in one JVM, each sending to 40 random peers every 0.4 s, with no leader to say who had failed.

| fault | pairs held up | most were through after | the last | changes of path |
| --- | --- | --- | --- | --- |
| A tenth of the nodes lose a third of their links | 1,757 | 1.5 s | 3.5 s | 1,681 |
| A tenth of the nodes are cut off | 1,158 | 1.5 s | 3.0 s | 1,096 |
| All 400, and their load, share one core for 12 s | | | | 13 |

**What failed.** A request that left the grid as a last resort got through, but its answer did not, since only a caller may
leave the grid. A search now also tries the way by which the peer's last frame came.

**Found by reading.** While there was no leader, each node asked five more nodes in every search, which would soon have
connected all to all. A large cluster now asks one in every eighth search. A client asks nodes for their state 32 at a time.

**Limits.** The search is random and stops at five hops, so it makes finding an odd path likely, not certain. A corner that
is slow, but never silent for a second, is kept. A client still uploads straight to every holder.

**Since then,** a search also [extends paths that are known to work](huddles.md#first-guess-finding-the-detours).
