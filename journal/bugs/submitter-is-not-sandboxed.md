# Nodes ran whatever first state a submitter sent

**Found by** the design of [the roles](../roles.md), which listed it as a limit.

**How it showed.** A client with a submitter's certificate sent a state that was wired from one input, under the hashes of another. The run published what the forged state gave. A state of one program ran under another's jar too.
The filter on first states also let through a field that no constructor would set, such as a `Duration` of -1 ns.

**Cause.** The leader checked the code again, but nobody repeated the wiring.

**Options.** A filter can't know every invariant of every class in the JDK. Comparing a node's wiring with the client's costs as much as using it, and would refuse a sound run if an image ever differed by chance.
Accepting the run and wiring it when it leaves the queue would need a new phase in the ledger, and a program that can't be wired would fail late.

**Fix.** Unless the client has a node's role, the leader has a node wire the program, in the process that upgrades use, and records that node's plan and packs (`FirstWirings`). Operators are included, since a forged state could have given one a node's powers.
That process takes the code from the jar, and hashes each file that the wiring opened (`ClaimedOrigin`). It also requires that objects will read what the wiring saw, which matters for a gzip file, since the client unpacks that.
The client keeps asking for as long as this takes, and a wiring for which nobody has asked for a minute is ended.

Two neighbours were found by reading. A submission whose key or identity the ledger had was written to the log unchecked, and would have begun a run if a deletion had come just before it. It is now answered without an entry, and `ResubmissionTest` fails otherwise.
And a wiring that waited for a blob kept the node's one turn even after it was cancelled. That has no test.

**Test.** `SubmittersWordTest`, of which six cases were seen to fail without the fix. The seventh has the `Duration`, and replaces the case in `ImageFilterTest` that asked the filter to refuse it.
On four node processes, a submitter's runs had the owner's receipts: two examples, and a jar with a library on its `Class-Path`, with gzip and empty files, with `--confirm`, and with the leader killed during the wiring. A wiring that needed 2.4 GiB was refused.

**Cost.** These are the seconds for a whole `idem submit`. Four nodes and the client shared three cores, and none had the optimizing compiler.

| program | owner | submitter |
| --- | --- | --- |
| `hello`, after a first round | 1.8, 1.7 | 2.5, 2.6 |
| `catloss`, small, after a first round | 3.1, 2.8 | 3.9, 4.3 |
| 300 MiB of input that the cluster had | 2.1 | 13.9 |
| a wiring of about 13 s, with that kill | 15.5, without it | 31.7 |

So a large input costs a submitter much: one core fetches and hashes all of it, and the process is ended after two hours. The node needs memory for the wiring beside its own heap, and room in its temporary folder for unpacked gzip files.
The protocol has new fields and a new reply. Nothing stored has changed.

**Left.** The run's name and `set` lines are the client's word, and so is which checked code stands for a bundled example or an outside library. None of those reaches a node unchecked, and `verify` judges them.

## Three bugs of this fix
Testers of the fix found these, in plain use.

- **A wiring that read five files in turn never ended.** The node kept four chunks, and fetched a whole one for every read. `FetchedChunks` now puts a chunk into a temporary file at its fifth fetch, which also serves `--input-from` and upgrades. `FetchedChunksTest` fails without that.
- **Another client's retry got a sound submission refused.** That client gave up the chunks that the two shared, and they were collected during the wiring. They are now spared, and if they are lost all the same, the submitter is asked to store them again.
  `SubmittersWordTest.anotherClientThatGivesUpTakesNothingFromAWiringInProgress` fails without that.
- **While a node wired a program, no server could hand over, and no dead voter was replaced.** That took 199 s in one try, against 4 s. To spare its chunks, the wiring had been run as an entry on its way into the ledger, and drains wait for those.
  A wiring names no blob, so it now only spares them (`ReplicationCheck.spare`), as does the check of a plan. The copies are counted again when the run is admitted. `SubmittersWordTest.aWiringInProgressHoldsUpNoDrainOfAnotherNode` fails without that.
