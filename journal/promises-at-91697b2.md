# The promises at 91697b2

An independent tester, who had written none of Idem, repeated [the first check](promises-at-1aa4a72.md) on commit `91697b2`, unchanged, with seed 1.
Every node was a process of its own, and [the list](../testing/promises/PROMISES.md) was the same.

**4 rows were broken, 42 held, and 23 were not checked. No record shows a wrong or lost result.** 25 audits ran to their end, with 276 runs, 10,518 saved results,
2,407 commands and 282 faults. All nine rows that broke at `1aa4a72` held in the audits that broke them then, though D7 broke in two new ones. The checker noticed all twelve mistakes that were planted in one record.

**Its limits.** Each audit ran once, for a few minutes, three or four at a time, on 32 cores that other work kept at a load of 35 to 105. `status`, which takes a second, took 2 to 8, so the clients did less than on an idle machine.
`many` and `grid` were not run, so **no cluster of over twelve nodes was checked.** All nodes of an audit share one cluster folder, which no fault touches.
`neighbours_short`, a shorter form of `neighbours`, was not repeated. Fixes were still being made, and those after `9eab601` were not checked at all.

## Changes to the checker

It needed none to speak to this build, and no check, limit, workload or seed was changed. It already allowed a halted run to be `failed`, and `results --out` to exit with 1 for a run that did not succeed.
Two scenarios were added, `one_stays_down` and `silent_and_restarted`, since the documents say that the cluster waits there.
`fanout_and_racing` is `checker/audit --nodes 3 --minutes 1.25 --jobs 'fanout|Racing'`, run because no other audit happened to draw a job that must be refused.

## The audits

| Audit | Nodes started | Runs | Results | Commands | Faults | Broke |
| --- | --- | --- | --- | --- | --- | --- |
| back_to_back | 3 | 9 | 592 | 85 | 70 | nothing |
| bad_disks | 3 | 20 | 410 | 159 | 10 | nothing |
| dead_and_restarted | 3 | 19 | 390 | 125 | 1 | nothing |
| delays | 4 | 6 | 97 | 64 | 13 | nothing |
| fanout_and_racing | 3 | 9 | 54 | 79 | 11 | nothing |
| founder_rolled_back | 3 | 19 | 390 | 115 | 4 | nothing |
| grow | 7 | 13 | 834 | 130 | 27 | nothing |
| long_cuts | 12 | 11 | 1,310 | 181 | 2 | nothing |
| long_outages | 7 | 9 | 406 | 88 | 2 | nothing |
| neighbours | 3 | 24 | 1,387 | 163 | 9 | nothing |
| new_and_wiped | 3 | 11 | 230 | 97 | 18 | nothing |
| one_node | 1 | 6 | 201 | 134 | 14 | nothing |
| one_stays_down | 5 | 3 | 55 | 41 | 1 | U4 |
| one_wiped | 2 | 2 | 50 | 16 | 1 | nothing |
| power_cuts | 3 | 8 | 422 | 98 | 9 | nothing |
| recovered | 5 | 9 | 416 | 75 | 2 | nothing |
| removed_beside_dead | 3 | 11 | 230 | 75 | 2 | nothing |
| replaced_voters | 7 | 11 | 230 | 74 | 5 | nothing |
| reseated | 6 | 12 | 232 | 112 | 15 | nothing |
| restored | 3 | 8 | 170 | 57 | 1 | nothing |
| silent_and_restarted | 3 | 4 | 90 | 47 | 2 | U4 |
| storm | 7 | 26 | 1,448 | 183 | 29 | nothing |
| strangers | 4 | 8 | 170 | 52 | 4 | nothing |
| two_nodes | 2 | 13 | 599 | 122 | 26 | nothing |
| two_old_disks | 5 | 5 | 105 | 35 | 4 | nothing |

Of the 18 runs that failed, 17 were of programs that halt, or take too much memory or stack, on purpose. The other is in the last row below.

Five audits were repeated on `9eab601`, which has further fixes to recovery. They are not counted in the verdicts.

| Audit | Nodes started | Runs | Results | Commands | Faults | Broke |
| --- | --- | --- | --- | --- | --- | --- |
| back_to_back | 3 | 4 | 282 | 78 | 72 | nothing |
| one_stays_down | 5 | 3 | 54 | 41 | 1 | U4 |
| recovered | 5 | 8 | 371 | 71 | 2 | nothing |
| reseated | 6 | 15 | 310 | 123 | 15 | nothing |
| restored | 3 | 8 | 170 | 54 | 1 | nothing |

## What broke

| What the record shows | Rows | The bug |
| --- | --- | --- |
| Five voters are killed, and four come back with their own disks. No `status` is answered for 100 s, until the fifth starts. | U4, D7 | a-majority-waits-for-one-dead-voter. It is new: `1aa4a72` passes the same audit. It is the cost of [a fix for lost data](bugs/two-old-disks-lose-saved-run.md). |
| One of three voters is silent, and 10 s later another restarts. No `status` is answered for 100 s, until the first is back. | U4, D7, L4 | The same. It is what [an earlier fix](bugs/one-dead-one-restarted-stops-cluster.md) left. With a dead node that refuses connections, the cluster carries on. |
| After most voters are lost and the rest are recovered, a run that was running has failed, and keeps its results. | L6 | A documented limit. |

## The verdicts

*Held* means that these records don't show it broken. The README's [known issues](../docs/known-issues.md) break several such rows, by cases that were not staged here.
A limit (L) counts as broken if it was met.

| Row | Verdict | Audits that tested it | Broken in | Note |
| --- | --- | --- | --- | --- |
| P1 | held | 25 | | The known issues about memory were not staged. |
| P2 | held | 25 | | The known issues about old disks were not staged. |
| P3 | held | 25 | | |
| P4 | held | 1 | | With Idem's own client only. |
| P5 | held | 9 | | No run's state was destroyed. |
| U1 | held | 25 | | |
| U2 | held | 9 | | |
| U3 | held | 25 | | |
| U4 | broken | 4 | one_stays_down, silent_and_restarted | |
| U5 | held | 2 | | Bytes and ending only, and not traffic. |
| U6 | held | 1 | | Bytes and ending only. No kill was aimed at the aggregator. |
| U7 | held | 6 | | Not on 600 machines. |
| U8 | not checked | 0 | | Needs 600 machines. |
| U9 | held | 16 | | |
| U10 | held | 1 | | |
| D1 | held | 25 | | |
| D2 | held | 25 | | |
| D3 | held | 25 | | |
| D4 | held | 25 | | |
| D5 | held | 25 | | |
| D6 | held | 1 | | |
| D7 | broken | 7 | one_stays_down, silent_and_restarted | |
| D8 | held | 7 | | Only when every voter comes back. |
| D9 | held | 25 | | |
| D10 | held | 7 | | |
| D11 | held | 25 | | |
| D12 | held | 6 | | |
| D13 | held | 25 | | |
| D14 | held | 25 | | |
| D15 | held | 25 | | |
| D16 | held | 25 | | |
| D17 | held | 2 | | |
| D18 | held | 4 | | |
| D19 | not checked | 0 | | |
| D20 | held | 2 | | |
| D21 | held | 1 | | The copied folder only. |
| D22 | held | 1 | | The dashboard's secret was not probed. |
| D23 | held | 25 | | |
| D24 | held | 4 | | |
| D25 | not checked | 0 | | |
| D26 | held | 4 | | |
| D27 | not checked | 0 | | |
| D28 | held | 25 | | |
| D29 | not checked | 0 | | |
| D30 | not checked | 0 | | |
| D31 | not checked | 0 | | |
| D32 | held | 6 | | |
| D33 | not checked | 0 | | |
| D34 | not checked | 0 | | |
| D35 | not checked | 0 | | |
| D36 | not checked | 0 | | |
| D37 | not checked | 0 | | |
| L1 | held | 1 | | The founder of a grown cluster only. |
| L2 | held | 1 | | Two of five only. |
| L3 | not checked | 0 | | |
| L4 | broken | 2 | silent_and_restarted | |
| L5 | held | 2 | | |
| L6 | broken | 1 | recovered | Marked by hand: a running run failed when most voters were lost. |
| L7 | not checked | 0 | | |
| L8 | not checked | 0 | | |
| L9 | not checked | 0 | | |
| L10 | not checked | 0 | | |
| L11 | not checked | 0 | | |
| L12 | held | 5 | | |
| L13 | not checked | 0 | | |
| L14 | not checked | 0 | | |
| L15 | not checked | 0 | | |
| L16 | not checked | 0 | | |
| L17 | not checked | 0 | | |
