# `night` and `million` at full size

**Questions that a smaller fleet can't answer.** [Sixty-four machines](night-on-a-small-fleet.md) give each the right work, but not the leader, the hubs or the grid.

1. On 499 one-core machines, does `night` now finish under the standard faults with sick machines, and what does it wait for? Five machines fall sick every ten seconds there, and a cut takes fifty.
2. Is the run without faults slower than the release's there too, and where do its packets and its cores go?
3. On 64 machines of eight cores, where does the time of `million` go, now that it has handovers, the rating and no spilling?

## The first fleets
Both had AVX-512, TLS, round trips of 2 ms plus up to 3 ms, and an eight-core client. Each row is one run, with new nodes and a new cluster's folder, in this order. The harness's scalar sample took 1.5 to 5.0 ns on the 499 machines, and 2.7 on the median one.

| run | build | last result | accepted | first result | longest wait | idle |
| --- | --- | --- | --- | --- | --- | --- |
| `night`, no faults | `34a3c641` | 390 of 402 at 90 s | 14.8 s | 21.3 s | 3.8 s | 49% |
| `night`, standard faults and sick machines | `34a3c641` | 127.2 s, with the right bytes | 7.1 | 27.7 | 7.5 | 57% |
| `night`, no faults | `505b6631` | 74.0 s, with the right bytes | 10.6 | 21.3 | 1.3 | 43% |
| `million`, standard faults, 64 machines | `34a3c641` | 282 of 402 at 260 s | 8.9 | 12.7 | 12.6 | 65% |

- **`night` now gets through,** but the client was stopped at 130 s, before it had heard of the end. Half of all the cores were idle, so packets were not the limit. [Stolen time](stolen-time.md) and [losses among hundreds](losses-among-hundreds.md) say what was.
- **`million` took about twice as long as on earlier fleets.** It was a mistake to run no older build beside it, since this fleet lost 12% of its time to its hypervisors, and its workers had 13%. Each machine sent 55 MB for each result.

## The second fleet
**Questions.** Does leaving out the machines with most stolen time bring the run without faults back to the release's pace? What do the quicker verdicts, the carried checkpoints and the views along the grid gain under faults?
