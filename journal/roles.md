# Certificates, roles and the log of changes

**Problem.** One key, which could not be replaced, let its holder do everything, and a submission or a cancel left no line in any log. The options below
were weighed by reasoning, and only the chosen ones were built.

## What `init` writes
- *An authority's key beside an operator's certificate,* with each node signing its own certificate as it starts. A node that can sign has the authority's key, so this
  would only look safer. Every node would also load a certificate library at its start.
- *The authority's key and certificate, under the old file names.* Chosen. That folder can sign anything, so it may as well be allowed everything. Scripts that copy it to every
  machine for one job work unchanged, and so does an older folder. `issue` refuses an older key, which everybody has.

Bouncy Castle writes the certificates, in place of a `keytool` process. The JDK parses and validates them. Records are still encrypted by BoringSSL where it loads,
since the JDK's TLS [moved less than half as much](transport.md).

## Where a request is judged
A connection learns its other end's role once, with the greeting. Without a node's certificate it can carry only requests, and none with an envelope, so no node ever forwards a client's frame.
Each such request is decoded and judged by `Permissions` before any handler sees it. That decodes it twice, but an upload's bytes are not copied for it.

A table of services would not have done: any request is served on any of five services. Nor would a table of kinds, since these need their fields read:

| request | what a submitter could have done with it |
| --- | --- |
| A write with a label | Added a result to a disk's index, for a recovery to find. |
| A write of a checkpoint | Replaced another run's layer, since those are not hashed by their holders. |
| A submission with a state | Recorded a finished run with any results, or begun from checkpoints of its own. |
| A submission with the empty identity | Made every run that is no twin count as its twin. |
| A twin of another's run | Failed that run, by cancelling the twin. |
| A submission with another's key, and that one's hashes | Had the other's retry follow the wrong run. |
| The question of who leads, with a mark | Told a voter of a history that never was. |

Recovery was first meant for operators. But it restores queued runs with their checkpoints, unchecked, and adds results and tombstones on its sender's word. An operator
could so have run any code on the nodes, and deleted held runs. It needs the role of a node.

## Where revocations are kept
- *In the ledger and the views.* A node would know of none until it had found a leader, and a recovery would have to carry them over. Clients would never hear of a revoked node.
- *A set that only grows, sent on each connection.* Chosen. It costs nothing while it is empty. Its price is that any node can revoke anyone, but a node can do worse.

## Where the log is kept
- *In the ledger,* atomically with each change. The ledger is in each voter's memory, and must not grow with runs that have been deleted. So the log would need a file as well, and a part in recovery.
- *In a file on every server,* written to a majority of the voters before the change. Chosen. A record is named by its leader's draw and a number, so files merge as sets, across any recovery. The price is one more
  synced round trip for a change, and an outcome that may stay unknown.

A voter whose disk refuses a record answers all the same, and writes it later. Otherwise full disks would forbid the deletion that frees them.

## What a submitter uploads
The leader checks a program's code again, but its objects' first state was taken as it came. An image names any class, and a lambda by any target, and the reader
puts any reference in any field. So an altered client could have had checked code call `Runtime.exec` through a `Function`, and taken the node's key.

- *Run the wiring again on a node.* This is the only sound way. An upgrade does that when it must. But it would add a second wiring and packing to every run's start, on a node's heap.
- *Filter the image as it is read.* Chosen. `ImageFilter` has a list of classes, requires a lambda's target to be in its host's own constant pool, and checks each field's type. It knows the invariants of
  buffers, string builders and digests, which reach memory unchecked. It applies to every run, so that the whole suite would show a false refusal.

Reading the code for it showed three more ways. An image could name the JDK's private tables, since whole classes' static fields are numbered. Three classes of the check's runtime read fields at fixed offsets
of objects that they did not check. And a request from the wiring could name any record of the JDK's. All three are closed.

The list was tested by filtering every checkpoint of the corpus and of the libraries' tests, and the specimens of `JdkConstantsTest`. The specimens showed that its first version lacked calendars and the further charsets.
One shared table [stayed open](bugs/shared-decoder-table-is-open.md) to an altered client, since honest decoders hold it: the row for unmappable double bytes. The filter is a list of known ways, and no proof that there are no others.

The list can't be derived from the check's, which names interfaces and not the private classes behind them. `AllowedStateTest` reads the JDK's code for what the allowed members make or return, and requires that to pass.
It does not follow what those hold in their fields, for which there are only the specimens above and `ExactStateTest`.

## Costs
Builds alternated on three cores of a busy machine, so small differences are noise. The client had a submitter's certificate, and the cluster three nodes with TLS. Times are medians of nine, with their ranges.

| | before | after |
| --- | --- | --- |
| `idem submit hello`, with the logged round trip | 2.18 s (1.86 to 2.58) | 2.18 s (1.76 to 2.43) |
| `idem runs` | 1.43 s (1.16 to 1.61) | 1.33 s (1.01 to 1.45) |
| CPU for a byte, in frames of 2 KiB over TLS; three runs of `TransportBenchmark`, lengthened | 13.9, 14.3, 14.2 ns | 13.3, 12.8, 13.8 ns |
| Reading one of 400,000 small objects of a first state; one run | 58 ns | 62 ns |

## Under load
Five node processes in a grid, each with its own certificate, served two submitters for about two minutes. Three times, the leader was killed, a reader was revoked at once, and every node's certificate was replaced and the old one
revoked. At last the live leader was revoked, which took 3.5 s. All 26 runs gave the reference's bytes, each attempt to delete the other's run was refused, and all 58 changes that had been confirmed were in the log.

## Syncs of the log

At first each record was synced by itself, under the log's lock. `SweepTest`'s 1,100 cancels from 64 threads then took over four minutes, and other clusters in that JVM lost their leaders meanwhile.
We suppose that the syncs held up the threads that all of them share, but did not show it. Records that arrive during a sync now share the next one, and the test then passed by itself.

That was not enough: the test failed in the same way in a whole run of the suite. Work that a loop offloads now runs on platform threads, so that it can't take the carriers of virtual ones.
