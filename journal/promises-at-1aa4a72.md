# The promises at 1aa4a72

An independent tester, who had written none of Idem, ran [the checker](../testing/promises/README.md) against commit `1aa4a72`, unchanged, with seed 1.
Every node was a process of its own. Rows D29 to D37 and U10 of [the list](../testing/promises/PROMISES.md) were added for this check.

**9 rows were broken, 31 held, and 29 were not checked.** 14 audits ran to their end, with 101 runs, 4,351 saved results,
884 commands and 121 faults. The checker noticed all twelve mistakes that were planted in one record.

**This is a thin check.** The machine was badly overloaded: `status`, which takes a second, took 5 to 20, so each audit had a fraction of its
usual load. The audits were started a few at a time, some with fewer jobs or minutes than `checker/all` gives them, and five before the checker had its last form.
`checker/all` has not been run from end to end, and its 15 minutes are an estimate.

## The audits

| Audit | Nodes | Runs | Results | Commands | Faults | Broke |
| --- | --- | --- | --- | --- | --- | --- |
| back_to_back | 3 | 4 | 77 | 53 | 40 | nothing |
| bad_disks | 3 | 15 | 500 | 130 | 7 | D11, D7 |
| delays | 4 | 5 | 83 | 52 | 11 | D5 |
| long_outages | 7 | 7 | 472 | 61 | 2 | D11 |
| neighbours | 3 | 18 | 1,125 | 104 | 5 | D24, P1 |
| neighbours_short | 3 | 8 | 638 | 58 | 2 | D24, P1 |
| new_and_wiped | 3 | 7 | 150 | 64 | 9 | nothing |
| power_cuts | 3 | 3 | 70 | 33 | 6 | nothing |
| recovered | 5 | 7 | 140 | 69 | 2 | nothing |
| removed_beside_dead | 3 | 4 | 90 | 57 | 2 | nothing |
| reseated | 6 | 3 | 70 | 28 | 3 | nothing |
| restored | 3 | 5 | 110 | 38 | 1 | nothing |
| storm | 5 | 9 | 666 | 83 | 27 | D24, P1 |
| strangers | 3 | 6 | 160 | 54 | 4 | D22 |

Nine more were ended by hand, or could not start, while commands took minutes, and count for nothing: `many`, `grow`, `replaced_voters` and `dead_and_restarted`, and first tries of
`back_to_back`, `reseated`, `removed_beside_dead`, `power_cuts` and `restored`. In four of them the cluster gave no answer for a minute or more, which can't be told apart from the overload.
**So no cluster of over seven nodes was checked:** the 56 of `many` joined, ran a job rightly and took 11 faults, but were not seen to recover.
`one_wiped`, `two_old_disks`, `founder_rolled_back` and `long_cuts` were not run. `removed_beside_dead` did not show remove-gives-away-the-quorum, at which it is aimed.

## What broke

| What the record shows | Rows | The bug |
| --- | --- | --- |
| A run that runs out of memory or stack inside `Idem.serve` is listed as finished, and has saved other bytes than the reference's. | P1, P5, D24 | known: dismissal-becomes-the-programs-exception |
| With 350 ms of delay each way, a restarted node has not rejoined after 100 s. | U10, D5 | known: steady-delay-stops-the-cluster |
| While the leader's syncs hang, no run is accepted. | D7, D20 | known: leader-whose-syncs-hang-stays |
| Two submissions exit with 1 and name no run, and are run later. | D11 | known: failed-submit-runs-later |
| While strangers hold idle connections, a client reaches no node. | D22 | known: strangers-use-up-the-descriptors |
| Once, while three of seven nodes were dead, `results` gave the right answer and exit code 0, and printed a stack trace of a `RejectedExecutionException`. | D11 | new, and not repeated. By reading, `Sockets.close` stops the event loops without waiting for the look-ups, and one that is still in `Sockets.dial` then adds a listener, whose rejection Netty logs. Addresses on loopback skip that thread. |

The known bugs are matched by what they look like and by their triggers.

## The verdicts

*Held* means that these records don't show it broken. Several such rows are known to be broken by cases that were not staged here.
A limit (L) counts as broken if it was met.

| Row | Verdict | Audits that tested it | Broken in | Note |
| --- | --- | --- | --- | --- |
| P1 | broken | 14 | neighbours, neighbours_short, storm | |
| P2 | held | 14 | | |
| P3 | held | 14 | | |
| P4 | held | 1 | | |
| P5 | broken | 3 | storm | No run's state was destroyed. |
| U1 | held | 14 | | |
| U2 | held | 4 | | |
| U3 | held | 14 | | |
| U4 | held | 1 | | |
| U5 | held | 1 | | Bytes and ending only, and not traffic. |
| U6 | not checked | 0 | | No waiting client saw a run of `tally` end. |
| U7 | held | 2 | | Not on 600 machines. |
| U8 | not checked | 0 | | Needs 600 machines. |
| U9 | held | 8 | | |
| U10 | broken | 1 | delays | |
| D1 | held | 14 | | |
| D2 | held | 14 | | |
| D3 | held | 14 | | |
| D4 | held | 14 | | |
| D5 | broken | 14 | delays | |
| D6 | not checked | 0 | | |
| D7 | broken | 4 | bad_disks | |
| D8 | held | 3 | | |
| D9 | held | 14 | | Later runs stored the spoilt copies again, which hid unreadable-copy-counts-as-sound. The checker now spoils those of a job that runs only once; that has not been run. |
| D10 | held | 5 | | |
| D11 | broken | 14 | bad_disks, long_outages | |
| D12 | held | 1 | | |
| D13 | held | 14 | | |
| D14 | held | 14 | | |
| D15 | held | 14 | | |
| D16 | held | 14 | | |
| D17 | held | 2 | | |
| D18 | held | 1 | | |
| D19 | not checked | 0 | | |
| D20 | broken | 2 | bad_disks | Power cuts, full disks, a wholly hung disk and a dead one did no harm. |
| D21 | held | 1 | | The copied folder only. |
| D22 | broken | 1 | strangers | Another key, noise and the dashboard held. |
| D23 | held | 13 | | |
| D24 | broken | 3 | neighbours, neighbours_short, storm | |
| D25 | not checked | 0 | | |
| D26 | held | 2 | | |
| D27 | not checked | 0 | | |
| D28 | held | 14 | | |
| D29 | not checked | 0 | | |
| D30 | not checked | 0 | | |
| D31 | not checked | 0 | | |
| D32 | held | 3 | | |
| D33 | not checked | 0 | | |
| D34 | not checked | 0 | | |
| D35 | not checked | 0 | | |
| D36 | not checked | 0 | | |
| D37 | not checked | 0 | | |
| L1 | not checked | 0 | | |
| L2 | not checked | 0 | | |
| L3 | not checked | 0 | | |
| L4 | not checked | 0 | | |
| L5 | held | 1 | | Three voters only. |
| L6 | not checked | 0 | | |
| L7 | not checked | 0 | | |
| L8 | not checked | 0 | | |
| L9 | not checked | 0 | | |
| L10 | not checked | 0 | | |
| L11 | not checked | 0 | | |
| L12 | held | 3 | | |
| L13 | not checked | 0 | | |
| L14 | not checked | 0 | | |
| L15 | not checked | 0 | | |
| L16 | not checked | 0 | | |
| L17 | not checked | 0 | | |
