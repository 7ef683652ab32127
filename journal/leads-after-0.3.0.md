# Leads that the fixes after 0.3.0 left

Testers tried the release and the fixes on real processes, all on one overloaded machine, so they confirmed no limit of time. Each of their finds has a page in [bugs](bugs/README.md). These are what they saw once or only read. None has a script or a test yet.

## Answers and saved data

The others of this kind have been fixed, and have their pages. These are neither a loss nor a wrong answer that can be ended.

| where | lead | why it stays |
| --- | --- | --- |
| Python | Beside decimal commas, the number `2.125` reaches a setting of text as `2.125e0`. | It is [the same number](bugs/python-number-gains-an-exponent.md), and a string is never changed. |
| The archive | `idem archive` does not notice rot that leaves a file's time of change as it was. | Every reading checks the hashes, so no wrong byte is given out. The rot may as well come just after the cluster has deleted the run, so only a second copy guards against it. |
| Twins | The error may name an object that was only sent the difference, if the node on which the cause ran is lost. | Its log of turns went with it. The run fails either way, and saves nothing that differs. |
| `verify` | With `--allow-incomplete`, tapes are not compared with the reference. | The verdict is "incomplete", and counts only results. Tapes serve only an audit in parts, which refuses a record that has no receipt. |
| Holds | If copies of the folders run elsewhere and take a hold, originals that restart with no reboot don't know of it. | The originals hold just what they would if no copy had been made. That is [`restored-cluster-serves-a-new-client`](bugs/restored-cluster-serves-a-new-client.md), and an archive ends it. |

## Waits, memory and disk

| where | lead |
| --- | --- |
| Collections | A reducer that adds lists of 360 boxed numbers took two to three times the release's CPU, with nothing shared, in noisy single runs. A large table inside a row's own map is still copied for each row. |
| Snapshots | No tester has had a follower install a streamed one. `wire/Columns` takes the source's array before it asks for bytes, which would be stale in a stream, but no shape of the ledger uses it. |
| `recover` | `Survivors.find` keeps every node's whole listing, so its heap grows with nodes times results. 24 nodes and 50,000 results fitted 768 MiB. |
| The leader | With an archive and 1,200 kept runs, a small run cost it 0.44 s of CPU against 0.20 s without, in one noisy try. The witness asks for all runs (`needsAllRuns`). |
| Clients | `ClientMemory` stops at the first old file that it can't delete, so they may pile up in a shared, sticky cluster folder. |

## From the runs on 499 machines

| where | lead |
| --- | --- |
| Moves | A round can still begin between the last result and the last host's word that it is idle. A large run with hubs makes no round during a replay, which after a power cut left shards for 18 s on machines that had become slow. |
| Shelved commits | By reading, one may be given up too soon, which costs only time: where saving trails computing, as in a confirmed run, or where the holders return after a long stretch with no commit. With full disks, nothing may commit until the run has passed it. `status` may go on naming a holder that has been removed. |
| Placement | The catalogue, which is the root of the index's tree, ran on the third slowest machine. |
| Slow nodes | A run without faults had 11 verdicts, all on machines that their hypervisors were stalling, and each costs a replay. |

## Tests that became looser

| test | what it no longer checks |
| --- | --- |
| `ThreeVotersTest`, and the audit in `continuing.py` | That a voter goes on after a long stop beside a dead one. That is now [an open bug](bugs/a-majority-waits-for-one-dead-voter.md), the price of never having two groups. |

The sweep of disk faults now pads its log with distinct cancels, since equal requests share an entry.

`DisabledClassTest` could time out on a busy machine, where the node restarted for its full heap before the test had disabled its class. The next life now plants the damage again, under the same limit and assertions.
On one core beside a busy loop, we saw that restart once, and the second try. That try was then skipped, as it is whenever another thread makes room.
