# No routine work grows with the runs that are kept

## The problem
Runs are kept for good by default, and a script can make several a second. An independent review measured that each request of a disk's index described every kept run: 2.3 MB and 39 ms of the leader's time for 10,000.
On 107 nodes with 1,100 runs, that was two fifths of the leader's samples. Reading the code showed the same kind in five more places.

| where | what it did for each kept run |
| --- | --- |
| Each entry of the ledger | Copied the list of runs, and walked it up to four times. |
| Each tick of the leader | Walked the list about eight times, for the running runs. |
| Each outline, of which a submission asks for several | Sent the run's identity. |
| Each node that joined | Described the run. |
| Each deletion or hold | Decoded and encoded the run's records, on every disk. |

## The exchange
A report must still show a disk that knows more than the ledger, as after a restore, and an old disk must still be sent what it lacks.

| option | why not, or why |
| --- | --- |
| A full report for each leader and process, and then the changes | The review suggested it. Each election then costs 499 full reports, just when the leader is cold. The leader would also need a journal of changes, and each side the other's state. |
| Digests in the request, compared by the leader | Under a retention rule, some run has always just been deleted. The digests would never agree, so no report would count. |
| **Digests in the answer, compared by the disk** | The disk compares once it has applied the tombstones of the same ledger. The leader keeps nothing about it. |

None but the last was built. A request lists the runs that may yet change, and one sum over the others. If the leader's sum differs, it sends 256, and the disk lists the groups that differ.
A report counts if the sums agree, or if it follows this leader's own answer. The tombstones are sent only when they have changed, since they carry every hold.

A run is left out only if the disk knows exactly what its position says. Even that can exceed a ledger's record, such as one with unconfirmed results, so the leader then spoils that run's digest.
`IndexExchangeTest` takes the ledger and the disk back at random, and compares each report that counts with a full one.

A node that joins can't wait for a second round, and must not make a cold leader go through every result. It names its finished runs by ranges of serials (`FinishedRuns`), as an outline does with all kept runs.

## The ledger
`RunTable` has the runs in pages of 128, which versions share, and one sorted set of labels: identities, keys, twins, and the few kinds that routine work looks for. Comparing two versions passes over the pages that they share.
The stored shape is still a list.

## Compaction
It streams the file twice. One pass would do, but a full disk must give up its blobs before it has room for a draft. What was appended meanwhile is copied from the file as it is, so later tombstones keep their place.
The draft is given up if a hold has saved one of its deleted runs meanwhile, or if the second pass finds other damage than the first.

The up to three records of a result are not merged. A recovery takes the results' order from those that came in turn, and finds spare copies through those that were never confirmed.

## What it gained
These are node processes on four cores of a busy machine, which other tests shared, so only large ratios mean anything. Each figure is from one cluster. The kept runs were copies of one `hello`, added as a recovery adds them.
The leader's time is that of its process without the compilers' threads, over three times 20 runs of `hello` on five nodes.

| case | at `cc2d95a9` | now |
| --- | --- | --- |
| The leader's time for a small run, beside 60 to 120 kept | 208 to 264 ms | 286 to 379 ms, while a profiler ran |
| The same, beside 10,000 | 458 to 520 ms | 271 to 301 ms, likewise |
| The leader's live heap beside 10,000 | 61 MiB | 63 MiB |
| `recover --destroyed` beside 7,939 | 278 s | 20 s, and 15 s beside 10 |
| 100 objects publish 1,000 results each | 4 elections, and 180 MiB of log | none, and 7 MiB |
| A deletion beside 640,000 results on heaps of 192 MiB | 6 restarts | none |
| A hold and a deletion beside 1.2 million | 2 nodes left, and 1 election | neither |
| A voter's heap for a confirmed run's result | 641 bytes | 156 |

The changes were measured only together, and never on a hundred nodes. `IndexExchangeTest` shows that a small run's exchange has about the same bytes beside 10,000 runs as beside 10.

## Real runs

`bench/kept-runs` later made 10,000 real runs of `hello` on three nodes with heaps of 400 MiB. It had four or five cores of a machine whose load was 100 to 200, so compare only figures in one row. Each is from one cluster.

| case | beside 10 runs | beside 10,000 | target |
| --- | --- | --- | --- |
| The leader's time for a small run, in three rounds of 40 | 80 to 86 ms | 141 to 177 ms | 1.5 times |
| The same, with [the cache's sums mended](bugs/kept-runs-keep-a-core-of-every-node-busy.md), on a busier machine | 112 to 166 ms | 112 to 129 ms | 1.5 times |
| That run, from its submission to its end | 231 to 315 ms | 214 to 251 ms | |
| The whole `status` | 1.7 s | 3.0 s | |
| `recover --destroyed` | 6.3 s | 25.7 and 27.7 s | a few seconds |
| The same, once it [commits no run again](bugs/recovery-after-a-power-cut-commits-every-kept-run-again.md) | | 28.4 s, and 21.1 s with heaps of 1,500 MiB | |

**The recovery misses its target.** Samples of the command's stack put 16 of the 28 s in the two readings of the disks, by nodes that had just started. On 400 MiB each reading goes over all the files four times, since the index's size decides its parts.
About 7 s are the comparison with the ledger and the report. The second reading follows the fence, and the first decides whether to go on, so neither can simply go.

The testers' scripts for the other rows passed on that day's build. A hundred publishers caused no election and 7 MiB of log. No node left for a hold or a deletion beside 1.2 million results, and none restarted beside 640,000 on heaps of 192 MiB.

## What still grows
- A deletion passes over every run's blobs in the ledger, and rewrites each index. The manual promises that a record goes within seconds, so it is not put off. The retention rule deletes at most a hundred times in a period.
- `LeaderHistory` has 16 bytes for each election. Pruning it would make a disk that has long been away look like one of another history, which halts the group. A thousand elections are 16 kB, in votes and joins alone.
- A node that joins still describes each cancelled or failed run, and the leader walks the ledger once for it.
- The whole `status`, a snapshot and a scan of the disks are about all runs by their nature.
