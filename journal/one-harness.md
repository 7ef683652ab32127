# One harness for the promises

## The problem
Three things recorded clients under faults and judged the record: `testing/promises`, `testing/audit` behind `scripts/audit`, and `bench/run --faults random`. Each had its own faults, programs and judge.
The Java audit used the runtime's internal client, so each change of that had to change its judge too. No test ran it, and the last checks had not either.

The black-box one stays, since it sees only what a user sees, and has real links, disks and power cuts. The last commit with the other two is `782ab629`.

## What the tests run
`scripts/test` ran no part of `testing/audit` but `CheckerTest`. Its audit of real processes is `FaultsTest` in `bench`, which is unchanged, with the same schedule, seeds and judge.
The black-box checker can't take its place, since it needs root and namespaces. So `RandomFaults` moved to that test's sources, and is no longer an option of `bench/run`.
`history/Promises` stays, since it is what checks every byte of a benchmark.

## Where each thing went
Files are in `testing/promises`, and audits are named as in `all`.

| What went | Where it is now |
| --- | --- |
| The twelve programs | `programs/`, unchanged but that `Terms` reads settings. `--workload fresh` runs them. |
| `--programs` USUAL, TASKS, HEAVY | `dealt_outages`, `dealt_to_disks` and `lost_group`; `dealt_at_moves`; `heavy_state` |
| LIGHT, SUDDEN, FLOODED, SPREAD and WIDE | `gathered`, `sudden`, `flooded`, and `dealt_on_grid` for the last two |
| A new input for five runs in six; three runs at once; one in eight cancelled | `Clients.vary` and `Clients.submitter` |
| A shuffled deck, dealt for four minutes | `Dealing.deal`, which deals the whole of a deck at least once |
| The 16 faults of `Outages` | `outages.py`, with the same counts and times. Delays are 100 or 350 ms for 130 to 190, and 20 ms for 1 to 21. Resets are by packet, at 2%. |
| Empty, old, torn and corrupt disks, alone and at a restart of all; drain and stop; losing checkpoints | `DiskFaults` in `dealing.py` |
| A full disk | `bad_disks`, as before |
| Losing initial states, and "only such a run may fail" | `lost_state`, as before. It dooms one run, and not all that are running. |
| The five faults of `Moves` | `MoveFaults` in `dealing.py` |
| Jumps of the clock under libfaketime | `Outages.clock`, by `machine.c` |
| `--aim` | `dealt_at_gatherings` |
| `--recover` | `lost_group` |
| Intruders with another key, another id, or no certificate; noise | `strangers`; the id without TLS is in `AdmissionTest`, as before |
| Random requests to each service, with the key | `MalformedRequestsTest`, which the tests now run |
| A quorum of copies before each fault, and after a drain | `Dealing.note_quorum` |
| Whole within 90 s with five voters; repaired within 90 s; runs end within 90 s of a lasting cut, and 180 s of calm | `healed`, `await_copies` and `dealing.judge` |
| Each result has a path, and the waits add up | `dealing.judge` |
| Bytes, receipt, counts and report; listings extend each other; no run forgotten or made twice; nothing "gone"; stopped runs stay; all is read again at the end | `check.py`, as before |
| No result is listed twice | `check.py`, where it is new |
| Asking deposed voters | `Outages.deposed_leader`, and the clients that run on the nodes' machines |
| `CheckerTest` | `PromiseCheckerTest`, which plants 29 mistakes in a real record. Seven are new, for that test's cases. |
| `bench/run --faults random` and `--rounds` | `FaultsTest`; by hand, `storm` and `back_to_back` |

## What is weaker, or gone
An independent review compared this table with the old code, and found a counterpart for every check and fault. It found three more things weaker. Two are mended: an old disk was always
only seconds old, and `lost_group` fetched only the runs that a client had been told of. The third is the first of these.

- The random requests now go to a small cluster on loopback, without TLS or faults, and not to one under audit.
- **Fewer and later looks.** The Java clients listed a run three times a second, and saw a move within 20 ms. Each command here is a JVM, so a fault comes a second or more after a move, and a brief stale answer is likelier to be missed.
  `FaultsTest` and the simulator still look closely.
- A run's report and trace are compared only if its submitter followed it, as about half do. The receipt of every finished run is, through its manifest.
- Gatherings and moves are seen by each node's count of shards, over all runs, and not run by run.
- `--counters` checked nothing, but showed that tasks were lent and interims used. No command gives those counts; `bench/run` prints them.
- `--cluster DIR` ran the clients against a cluster and faults of one's own. On separate machines there is now only `bench/machines`.
