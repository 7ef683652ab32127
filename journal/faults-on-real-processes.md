# Faults on real processes

**The problem.** The simulator replaces sockets, disks and the control group with models. Something has to kill real
processes and judge only by what clients see. `bench/run` does both that and the timing, so that no figure is ever
printed for a run that broke a promise.

All times below come from one 32-core machine with a load average of 70 to 160 from other work. They show that things
finish and are right. As timings they are pessimistic and noisy, and each is one run.

## Choices
- **The timed client is a separate, cold `idem submit`.** On `small` it used 5.3 of the run's 21.3 core-seconds, which a
  warm client in the harness would have hidden.
- **Saved results are checked as one list that only grows**, by the time at which each request started. That is enough
  for a write-once table, and needs no general search for a linearization (reasoning only).
- **Unsynced writes are not dropped.** SIGKILL keeps the page cache. Cutting files short after a kill would be a guess at
  what had been synced, so it was not tried, and the README says what is missing.
- **A wait that outlasts a fault's ten seconds counts to their end.** Read literally, the definition of a stall lets one
  result that slips out just after a kill hide any silence that follows.

## What was measured
| What | Options of `bench/run` | Result |
| --- | --- | --- |
| The standard faults, all six | `medium --set samples=400 --nodes 8 --cores 1 --heap 1g --faults standard` | Identical; 64.6 s against 49.7 s without. Stalls in order: 0.7, 1.7, 0.8, 3.5, -0.9 and -0.6 s, from a usual wait of 3.2 s. |
| Random faults | `small`, `stencil`, `tally` and `tree` on 3, 5 and 7 nodes, `--faults random` | Ten runs, 134 faults. Nine were identical; for the tenth, see `tree` below. No wrong or lost result. |
| `tally`, 64 MiB of state, killed with its disk after 3 million requests | `tally --set requests=9000000 --set reports=90 --nodes 5 --cores 1 --heap 1g --lose ledger --after progress-000003000000.csv --counters` | The next result came 4.6 s after the kill (and the one after the next 8.3 s later still); in a second run, 5.1 s. The target is 5 s. |
| The same after 30 million | `requests=36000000`, `reports=360` | 3.0 s and 2.6 s, so it does not grow. In each of these two, as many shards rolled back as the victim had held. |
| `stencil` killed at step 1,800 of 2,000 | `stencil --set width=32 --set height=32 --nodes 5 --cores 1 --lose cell-0-0 --after step-000001800.csv` | A wait of 0.47 s, where reaching that step had taken over 4 s. |
| `fanout`: 50,000 holders, 1,000 forwarders, 10 ms links | `fanout --set work=1500000000 --nodes 8 --cores 2 --delay 10 --counters --timeline FILE` | Each node received the value once. From `filled.txt` to `fanout.csv` took 1.5 s, and 2.0 s with `work=0`. **The target of 0.6 s is not shown.** The figure is an upper bound, since one collector merges 50,000 senders within it. |
| `firehose`: 100 million requests and 100 million futures | `firehose --set requests=100000000 --set futures=100000000 --nodes 3 --cores 1 --heap 256m` | Identical, in 145 s; at most 382 MiB resident. |
| Bad neighbours | `neighbours small --set samples=5000 --nodes 5 --cores 1 --heap 256m` | 8.0 s alone, 15.0 s beside 64 endless loops, and 12.2 s beside a memory eater, all identical. The loops were cancelled in 0.13 s; the eater failed with its reason. No node died, and five then used 0.3 cores. |

## What failed
- **The first run of the standard faults was given up**, after 99 s without a result. Other work had pushed the load
  average to 370 for those two minutes: starting a JVM took up to half a minute, and no leader kept its term. The control
  group recovered within seconds of the load falling. The table's run is the same command at a load of about 100. Its logs
  showed one uncaught exception, from a seat that closed while waiting to stand for election, which is now caught.
- **The timetable does not wait.** Faults that were late for want of a leader then came all at once, with
  two wiped disks in three seconds. For a while a late fault moved the rest, but that spares a cluster the more, the
  worse it does. An independent review restored the fixed timetable.
- **`tree` with 524,000 objects does not fit in three heaps of 512 MiB**, with faults or without: one run under faults
  had no result after 100 s, and two more stopped with the out-of-memory error. It finished on five such nodes. Children are
  expanded breadth first, so most of the tree is alive at once. This is not fixed.
- **The suite's first fault test could end after a single fault**, because its run was shorter than its schedule. It now
  repeats the run with the next seed until at least eight faults have struck.
- **The end of a run is slow to confirm**: 4 to 7 s after the last result of `fanout`. That is outside `seconds`, but
  a user waits for it.
