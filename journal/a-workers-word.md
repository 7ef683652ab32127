# Knowing that no worker has handled a frame

**Problem.** The leader's orders to disks, and the disks' exchange with the leader, follow the grid. A routed frame has no certificate, so a disk took such orders from any node, and [a worker's key could delete saved runs](bugs/worker-key-forges-and-destroys.md).
Answers matter as much as orders: the leader drops a copy because other disks say that they have one, and a worker at the corner of the path can say that for them.

Only the last option was built. The others were judged by reasoning.

| option | verdict |
| --- | --- |
| Send these requests directly, always. | The leader would have a connection to every server, and would confirm each result over one that may be cold. The grid exists to avoid both, and clusters without any worker's certificate would pay too. |
| Sign them. | The leader would sign about five requests for each batch of results, and check five answers. Each needs a guard against replays too. |
| Have a disk refuse to drop what its index names. | It does so already for garbage. A surplus copy is named by design, and this does nothing for false answers or false tombstones. |
| **Mark a frame when it comes from a worker's certificate.** | Chosen. Every hop is a TLS connection whose other end is known, and servers are trusted. So a frame without the mark has been only in servers' hands. It takes a spare bit of the header. |

An answer inherits the mark of its request. Otherwise a worker could ask a server something in the leader's name, with the number of one of the leader's calls.
The inherited mark also tells the asker that its request did not count. It sends that again directly, and remembers to do so for that node until a direct call fails.
So only clusters that have workers' certificates open more connections, and those have few servers. Without TLS nothing is ever marked, and no simulated run changed its timing.

Whether a disk must be a server's is taken from the directory only for scans and deletions. The directory comes by gossip, which a worker can forge, so the answers on which results are saved or copies dropped always need a server.

## A worker's index

A worker keeps an index like any node, and it may be the only one to know of a run. We first meant to ignore such indexes wholly, but a disk that is ahead of the ledger asks for a recovery until one has taken what it knows.
So a worker's word may add runs, results and holds, and may neither delete nor contradict.

That leaves an honest worker whose tombstone the leader will not take, as after a restore of all the servers. By reasoning, the leader would send it that run for ever, and the two would never agree on their digests.
So the leader counts such an index as having the run. It then asks once a second or so, as in a busy cluster, until the run is deleted again.

**Cost.** If the direct link between the leader and a server is broken, and the path round it has a worker on it, that disk counts as silent for saves and repairs. A deletion that only workers' disks know of is lost in a recovery, so the run comes back.
