# Clients remember what they have seen

**Problem.** Voters that go back with all their notes hold exactly what a power cut would have left, so [they serve the older state](bugs/too-many-stale-disks.md). The proof that nothing can be done assumed a client with no memory.
An independent review saw a reader lose a run that it had listed with no warning, and a submitter delete a run that it had held. ZooKeeper refuses such a client, but only within one session. Ours are commands, so the memory must be on a disk.

Only the chosen options were built. The others are reasoning.

## Who compares

| option | outcome |
| --- | --- |
| The client asks for a status after each answer, as it does for an archive | No change of protocol. But a deletion that is sent again after an outage reaches the restored cluster first, and is noticed only when it is done. Each batch of results would also fetch the list of all runs and nodes. |
| Each request carries what the client has seen, and each reply the ledger's position | Chosen (`Request.Since`, `Reply.At`). It adds no round trip, and a refused request has done nothing. |

A leader that lacks the position first reads through a majority, since it may only be new. While a recovery is under way it says "not yet", so a waiting client goes on afterwards.
A client's word does not halt the group, since any reader could then do so.

A position is a version of the ledger and the random draw of the leader that wrote it. A restored group elects a new leader, so it lacks that position however far it goes on.

## How a recovery acknowledges a loss

A reader can't recover, so any client must accept somebody else's recovery. It must not accept one that came *before* what it has seen, and that a restore has brought back.

| option | outcome |
| --- | --- |
| Accept a recovery that the client has not seen, or the test that disks use (`isSupersededBy`) | It also accepts a backup of another branch that was recovered earlier. A generation can go back too, if the cluster's folder is restored. |
| Count the recoveries | The count goes back with the ledger, so two branches reach the same one. |
| The leader's wall clock, and at least one more than the last | Chosen. No client's clock is read. A clock that is behind makes clients refuse, and the one that recovers starts over in any case. |

Only a clock that was ahead at an abandoned branch's recovery, followed by a restore of that very branch, is wrongly accepted. `RememberingClientTest.aRecoveryOfAnAbandonedHistoryAcknowledgesNothing` has the scene with sound clocks.

## Where it is kept

A position is the name of an empty file, as in the archive, so there is no lock and no torn write. The folder is XDG's for state, and not the cache that our other notes use, which users empty. It is named by the cluster's id, so a new cluster in an old folder starts clean.
A client without a home could fall back on the cluster's folder, but that goes back in the very case that matters. So it warns instead. `idem run` without `--keep` leaves nothing.

This replaced the first leader's draw in `begun-…`. The file `submitted` stays, since it answers another question: which runs were lost, and which numbers must not be given again.

A local cluster's nodes now get a folder for their state in the same place, as `--state` gives one. The Helm chart has a second volume. Both copy the earlier notes once.

## Cost

Creating a position's file, syncing its folder and deleting the last took a median of 0.22 ms, and 0.77 ms at worst in 200 tries. That is paid only by a reply that follows a change.
These are medians in ms for `hello` through a Python client, on three local nodes that share four cores of a busy machine. The builds took turns.

| build | until it is accepted | until it has ended |
| --- | --- | --- |
| `505b6631` | 91, 105, 94 | 270, 296, 307 |
| with the memory | 105, 92, 100 | 294, 283, 277 |

The difference is within the noise.

## On real processes

Three servers and four workers ran on a grid with TLS. Four clients shared one memory, and made 131 submissions and 454 listings while servers were killed six times. None was refused, and one file was left.
In a shorter run, every folder was then restored. With the nodes' files in `/dev/shm` removed, `runs`, the dashboard and the Python client refused, and `status` warned. Another user's recovery ended that.

## Left

- A client that has never seen the later state, without an archive.
- A leader that is restored with its memory and its clocks keeps its draw, so a client notices only until the ledger is as long again. A hash of the entries would end that, but the leader would need one for every version.
