# Trying to exceed each role

An independent review, which had written none of [the roles](roles.md), tried them at 7a578d6b. No command or client exceeded its role. Six requests did that only an altered client
would send. None lost or changed a result.

## As a user
Three node processes ran on loopback with `--tls`, an archive and a retention rule, each with its own certificate. One submitter had a finished run and a cancelled one. The review then used the
folders of a reader, a second submitter and an operator, and an expired and a revoked operator's.

| through | tried |
| --- | --- |
| The command, with all five | `runs`, `status`, `wait`, `results`, `logs`, `trace`, `dashboard`, `archive`, `hold`, `retention`, `changes`, `node`, and all of `cluster` but `train` |
| The Python client, and so `idem serve`, with all five | A submission, one with the other's key, one that reads the other's results, and a cancel, a hold and a deletion of the other's run |
| The Java client, as the reader, the submitter and the revoked | A cancel and a hold of the other's run |

The review had overloaded its three cores, so the command's own `submit`, `cancel` and `delete` mostly ran into its time limit. `RolesTest` has those.

- `cluster down` with an expired or revoked folder said that the cluster was down, while it ran. It now says that it could not ask.
- Whether the retention rule waits for the archive depends on the folder of whoever sets it, and the log of changes did not say which had been set. It does now.
- A scheduled `idem archive` with a reader's or a submitter's folder archives, and then warns that the rule was not told. The documents now ask for an operator's.

## With requests that no command sends
`OddRequestsTest` sends these to a real node, with real certificates. Each test of the first six failed before its fix.

| who | sent | what happened | now |
| --- | --- | --- | --- |
| reader | A read at a negative offset | The seek failed, so the disk doubted its copy, which then counted for nothing until it was read back. Any copy of any result could be treated so. | The bounds are checked first, as are a write's. |
| submitter | An upload under a wrong hash | The disk took the blame, and the node was not ready. | Only a node's upload can cast that blame. |
| submitter | A run that names another's blob with another size | It was accepted. Repair keeps one size for each hash, and by its code could not copy the blob with the wrong one. | A disk says that it holds a blob only if the size is right. |
| submitter | A run that names the hash of zeros | That hash stands for an unknown blob, so no disk was asked, and any size went into the ledger. | It is refused. |
| operator | A skip of the runs' numbers to nearly 2^32 | It was done, though a packet has 32 bits for the number. A submitter's limit held for each request, so 4,300 would have done the same. | No client skips beyond 2^31. |
| operator | A hold at the last millisecond | Not even the owner could release it. | It is refused. |
| submitter | Giving up another's result | Only what no run named was collected. | |
| submitter | A sound plan with no shards, too many, a result as its pack, or a placement out of range | The next run finished each time. | |

## Only read
- `Unreachable`, `Locate`, `Counters` and `Inspect` change nothing. `ReadLog` hashes the identity before it names a file.
- `Archived` is held to its sender's runs, and `Replicate` stores only what has the hash. But a `Replicate` of a blob that nobody has can hold a disk's turn for repairs, as any flood can.
- `idem changes` replaces control characters, so a run's name can't forge a line. The archive refuses a file's name that leads out of its folder.
- Only recent deletions are remembered by identity, so a submitter can use an older one again. The archive then refuses the run, unless it has the same results.

The filter on a run's first state was not tried.
