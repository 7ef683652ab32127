# The promises at 1293f960

A tester who wrote none of the runtime checked commit `1293f960` against the frozen list of promises, on 6 January 2027. Every node was its own
process, in its own network, on six cores of one machine. The checker is that of `b1149a8c`, which changes only `checker/`.

**No wrong byte was seen, and no saved result was lost. U4 and D7 are broken,** in two scenarios, by the known issue
`a-majority-waits-for-one-dead-voter`. No new bug was found.

| Audits | Runs | Finished | Cancelled | Failed | Results | Commands | Faults | Of those, on a spread run | Recoveries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 37 | 264 | 235 | 17 | 12 | 7,502 | 2,955 | 331 | 113 | 86 |

The failed runs are those that must fail: they halt, take too much memory or stack, lost their program, or were ended by a recovery.
Seed 60113 was used for the 28 older audits, which ran with the older checker and were judged again by the new one, and 60114 to 60118 for the eight new ones, and 60119 for `long_cuts`.
The cores were overloaded for much of the time, so there were fewer runs to a fault than on an idle machine. The audits `many` and `aimed`, on 56 nodes, were not run.

## What broke
| Scenario | What happened |
| --- | --- |
| `silent_and_restarted` | One of three voters was silent, and another restarted with its own disk. No `status` was answered in the 90 s that were watched, though two of three were running. |
| `one_stays_down` | Five voters were killed, and four came back with their own disks. No `status` was answered in the 90 s that were watched. |

Both clusters went on when the missing node returned, with every result. Each scenario ran once.

## The main job, with 64 nodes that come back slowly
`catloss` at the size `medium` (40,000 objects, about 210 million requests, 538 shards) ran on 64 nodes with heaps of 200 MiB. With 10 of its 42 results listed and
62 million requests served, all nodes were killed and lost their memos. They came back one by one over two minutes, in random order.

- **The bytes were right.** All 42 results, the receipt, the counts and the manifest are the reference's, and the waiting client exited with 0.
- **It kept its checkpoints.** The first answer that saw any shards had 16.2 million served requests in 178 of them, which is 49 million for all, against 44 million before the last commit.
  That is an estimate, since `status` seldom hears every shard on so crowded a machine. No answer that saw all shards had fewer than a checkpoint held.
- The run ended about five minutes after the last node had started.
- On 16 nodes whose voters came back first, `status` said which nodes the run waited for, and it went on from its checkpoints, with the right bytes.

With an equal share of the cores, a tenth of one each, the voters held election after election and most commands went unanswered, as in the known issue `starved-voters-hold-elections`.
A first try was given up for that reason before its fault, since nothing said when to strike. In the second, clients and voters had a larger share; the voters were given theirs by hand, as the
scenario now does itself. An earlier start had ended at once, because the checker gave the reference too small a heap.

## The warning in `lost_state`: the checker was wrong
The scenario deletes, from every disk, all blobs of one endless run but its results. The hashes of its input are among them. `results --out` then said
"the hashes of the run's input were not found, so the manifest lacks them", and fetched all 36 results with the right bytes. That is true, and no saved result is missing, so P2 holds.

The old check forbade "not found" everywhere, and allowed "every copy of the program is lost" in any command of such an audit. Now those two sentences are allowed only in a command about the run whose
blobs were destroyed, and only after that fault. Any other manifest must list as many inputs as the reference's. Two more planted mistakes, that warning on a sound run and a manifest without inputs, are both noticed.
A second reader found the new check stricter than the old.

## Other changes to the checker
- Nothing checked that a run keeps its checkpoints, though U6 and D8 promise it. Now the counts of served requests are held against earlier commits. The control `secret_loss`, which deletes
  the checkpoints of `tally` unrecorded, breaks U6 as it must. The estimate from a quarter of the shards has had no such control.
- All nodes shared one cluster's folder, and so saw each other's notes in it. The new audits give each its own; the older ones still share.
- After a recovery, a stopped run that ran again went unnoticed. It is now noticed. A finished run that a recovery calls failed is still allowed.
- New audits: `slow_return`, `voters_first`, `crashed_aggregator`, `recovered_apart`, `interrupted_recovery`, `refusals` and `examples`. The last ran twice: in a storm, where few runs started, and with aimed faults.

## Verdicts
A row that *held* held for these jobs and faults only. The number is of the audits that tested it.

| Row | Verdict | Audits | Note |
| --- | --- | --- | --- |
| P1 | held | 37 | |
| P2 | held | 37 | |
| P3 | held | 37 | |
| P4 | held | 4 | Thirteen unsound programs were refused, and a sound twin of eleven of them was accepted. |
| P5 | held | 15 | |
| U1 | held | 37 | |
| U2 | held | 11 | |
| U3 | held | 37 | |
| U4 | **broken** | 4 | In `silent_and_restarted` and `one_stays_down`. It held in `dead_and_restarted` and `long_outages`. |
| U5 | held | 1 | Only the bytes and the end are checked, not the traffic. |
| U6 | held | 2 | Killed after 6 million of 30 million requests, `tally` went on from 2.55 million. |
| U7 | held | 7 | On at most twelve nodes. |
| U8 | not checked | 0 | It needs 600 machines. `medium` gave the reference's bytes on 64 nodes. |
| U9 | held | 23 | |
| D1 | held | 37 | |
| D2 | held | 37 | |
| D3 | held | 37 | |
| D4 | held | 37 | |
| D5 | held | 37 | |
| D6 | held | 1 | `long_cuts`, on 12 nodes: runs ended while a third of the links stayed cut. |
| D7 | **broken** | 8 | The same two scenarios as U4. |
| D8 | held | 12 | When all nodes come back. |
| D9 | held | 37 | |
| D10 | held | 11 | |
| D11 | held | 37 | |
| D12 | held | 3 | |
| D13 | held | 37 | |
| D14 | held | 37 | |
| D15 | held | 37 | Nothing shows that tasks were lent, or that kernels used vectors. |
| D16 | held | 37 | |
| D17 | held | 4 | Also behind a partition, and with kills during the recovery. |
| D18 | held | 4 | The known issues in which whole machines go back were not staged. |
| D19 | held | 1 | |
| D20 | held | 4 | |
| D21 | held | 2 | A copied folder and another build. No other JDK was tried. |
| D22 | held | 1 | |
| D23 | held | 37 | |
| D24 | held | 5 | Also a recursion 29,900 deep that waits at its bottom. |
| D25 | held | 1 | No library was used. |
| D26 | held | 3 | |
| D27 | held | 37 | Only who is listed as live is checked, not which shards roll back. |
| D28 | held | 37 | One simulated schedule was replayed, with the same output. |
| L1 | not met | 1 | The founder of a grown cluster began no second history. An only voter's disk was not rolled back. |
| L2 | not met | 1 | Two old disks of five lost nothing. More were not tried. |
| L3 | not checked | 0 | |
| L4 | **met** | 2 | With the third voter silent, but not if its machine refuses connections. |
| L5 | not met | 2 | |
| L6 | as documented | 2 | In `recovered` and `interrupted_recovery`, the cluster needed a recovery. |
| L7 | not checked | 0 | |
| L8 | not checked | 0 | `restored` recovers before anyone submits. |
| L9 | **met** | 1 | In `recovered_apart` both sides served clients. After they met and were recovered again, nothing was lacking. |
| L10 | **met** | 1 | In `lost_state` the run failed, said why, and kept its results. |
| L11 | not checked | 0 | |
| L12 | not met | 1 | |
| L13 | not checked | 0 | |
| L14 | not checked | 0 | |
| L15 | not checked | 0 | `shared_machines` went on with its only founder away, for a client that knew other nodes. |
| L16 | not checked | 0 | |
| L17 | stands | 0 | This check had 64 nodes at most, on one machine. |

Of the rows that only `checker/PROMISES.md` has, U10, D29, D31, D32 and D33 held, and D30 and D34 to D37 were not checked.

## To repeat it in 25 minutes
As root, from the project's root, on six free cores with 20 GB, and with fresh seeds:

    checker/all --seed 70001 --cores 6 --only '^slow_return$'
    checker/all --seed 70002 --cores 7.5 --only '^(storm|bad_disks|neighbours|power_cuts|lost_state|crashed_aggregator|recovered_apart|two_old_disks|disk_after_disk|restored|one_stays_down|silent_and_restarted)$'

The first took 12 minutes, partly beside other audits. The second should take about 13, judging by the same audits in the longer run; it was not timed alone.
It exits with 1, for `one_stays_down` and `silent_and_restarted`, while that issue is open. With twelve cores, run both at once, and drop `--only` if there is an hour.
The 28 older audits took 33 minutes, as `checker/all --seed 60113 --cores 7.5 --only '^(?!many|aimed)'` at `1293f960`.
