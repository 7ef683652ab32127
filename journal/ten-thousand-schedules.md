# Ten thousand schedules with wider faults

The generator of `ClusterSchedulesTest` waits for the cluster to settle, and every fault of it passes. An independent review wrote a rough one without those limits, which is not part of the project.
It draws faults from time 0, up to three times as many, as many stale disks as [the table](../docs/internals/control-group.md#disks) allows, removals, machines that never return, cuts that stay,
destroyed checkpoints, slow logs and links, and up to three runs, of which some are cancelled. Its checkers are the simulator's own.

The seeds 4100000000 to 4100009999 ran on `1293f960`, with 16 programs. **None broke P1, P2, P3 or P5, and none forked the history.** They had 15,391 finished runs, 31,039 elections, 20,244 disks wiped or put back,
1,177 nodes removed and 1,080 machines lost. Not all of them passed:

| schedules | what happened |
| --- | --- |
| 9,527 | They passed. |
| 434 | A machine never returned, and a restart of others left the group [waiting for it](bugs/a-majority-waits-for-one-dead-voter.md). The generator then did as the README advises, and started that node on an empty disk. They all passed after that. |
| 1 | The same, but the generator overlooked that the machine had a seat. |
| 33 | A first voter that had yet to hear of the first election counts as lost, as one whose disk went back to then does. With the stale disks, too few had their seat, and the group waited. That is [the table's last row](../docs/internals/control-group.md#disks). Two were replayed, and the rest were judged by what their disks held. |
| 3 | [A pair's link stayed broken](bugs/pair-with-a-broken-link-waits.md). That bug was not known. |
| 2 | One long loop of `fanout` outlasted the watchdog's 600 s. With more patience they passed, after 749 and 768 s. |

Seed 352971422050276, which once forked the history, passes with the usual generator. The fixes have dealt its schedule anew, so it is [the script of that schedule](bugs/lone-founder-rolled-back-simulated.md) that shows the fix.

Another 4,969, from seed 4200000000, ran after the first of the later fixes of the control group and of flow control. None broke P1, P2, P3 or P5. By their last states, those that did not end were the wait of a new group, and one of `fanout`.
Of 2,769 more on `6c3cbc53`, from seed 4300000000, none broke those promises either. By their last states, those that did not end were that wait, and one pair with a broken link.

A last search had the same faults, and drew its mixes of them anew. **None of its 7,112 schedules broke P1, P2, P3 or P5, or forked the history.** They were judged by their last states, unless this says otherwise.

| | on `4a5b219a`, from seed 5100000000 | on `05ff0739`, from seed 5200000000 |
| --- | --- | --- |
| They passed. | 3,363 | 3,490 |
| They passed once a machine that never returned had been started on an empty disk. | 118 | 118 |
| [A founder had missed the first election](bugs/founder-that-missed-the-start-counts-as-lost.md). | 9 | 6 |
| [A link was broken from the start](bugs/broken-link-stops-the-founding.md), which has been fixed. | 6 | 0 |
| `fanout` on one node outlasted the watchdog. That was not replayed with more patience. | 1 | 0 |
| [A lone voter waited for a removed partner](bugs/lone-voter-waits-for-a-removed-partner.md), which was replayed and has been fixed. | 0 | 1 |

Of 400 fresh seeds of `GroupSchedulesTest`, from 7700000, one did not end: 7700309, in which a founder had missed the first election. It does the same on `9815d2ec`.
