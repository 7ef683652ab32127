# The retention rule deletes runs that the archive lacks

**Found by** an independent review of the documents' warnings, and by testers of the clients and the store, by reading. This page also covers `witness-protects-only-clients-that-name-it`, `archive-lacks-input`, and two losses that a tester reproduced: `retention-deletes-recovered-results` and `retention-trusts-a-replaced-archive`.

**How it showed.** `idem retention 3s`, from a folder that was handed out before the archive was added, stopped the rule from waiting. A detached run was then in neither the cluster nor the archive.

**Cause.** Whether a cluster had an archive, or confirmed its runs, was only a line in each client's `cluster.properties`. And "archived" meant only that some archive had once had an index entry for a run of that number.

| case | fix |
| --- | --- |
| A folder without the line sets the rule, skips the witness, archives nothing, or does not confirm. | The ledger has the `Safeguards`, and each status carries them. They reach every disk's index with the tombstones, so a new control group has them too. |
| The rule was set before the archive was added. | It waits from the moment at which the cluster hears of one: from an operator's or a submitter's command, or from the leader's own folder, which is read before each step. |
| The archive is replaced, emptied or not mounted. | An archive has a label. Another label takes back all reports, and commands refuse a place without the present one. |
| A result, a list or the jar is gone from the archive, or a result was overwritten. | `idem archive` looks for each, and adds the run again. If it can't, it takes the report back. |
| The input is lacking, or a disk knows more of the run than the ledger. | The run is reported as not whole. In the second case the rule spares it in any event. |
| A recovery adds to an archived run, or gives a deleted run's number to another. | It takes back all reports. |
| A relative `archive=` meant another archive in each working folder. | It is refused. |
| A twin could be archived, and be the archive's latest run. The latest also went by the clients' clocks. | A twin is refused and passed over. An entry names its cluster, within which the number decides. |

**Options that were not taken.** Letting the last folder that was used replace the archive needs no command, but an outdated folder would replace it too. Comparing paths would refuse clients that mount one share in two places. Letting a submitter's folder
set the archive would let it choose where operators write. So there is `idem cluster set`.

**A tester broke the first fix in six ways.**

| what was wrong | now |
| --- | --- |
| An emptied archive failed every command before it could take a report back, `hold` and `retention off` too. Version 0.2.0 would have refilled it. | A command that can't use the archive takes all reports back, and those two go on. |
| Setting the rule replaced the archive by any place without marks, such as an outdated folder's bare mount point. | Only `cluster set` replaces it. |
| A rule that waited for an archive which the cluster did not know yet was still freed by setting the time. | It waits until an operator has said that there is none. |
| After an upgrade, the first folder to be used chose the archive, though it might be outdated. | Another folder disputes that choice, keeps its own witness, and stops the rule until `cluster set`. |
| A jar or an input file that was cut short counted. | They are hashed, as results are. |
| `wait` took no report back. | It does. |

By reading, the tester also found that a submitter's take-backs were refused along with its reports of others' runs, and that a repair could replace a manifest by a poorer one. Both are fixed.

The tester's script for the upgrade took the words "names another" for a refusal. They are now in a warning too, so it was run as a copy that also looks at the exit code:

    -if "names another" in out:
    +if code == 2 and "names another" in out:
    -need("recover" in out, out)
    +need(code == 1 and "recover" in out, out)

**What can't be known.** Nodes have no keys to the archive, so a loss there after the last report is unknown until the next `idem archive`. Bytes that rot without a change of their object's version are found only by `verify` and `results`.
Machines that go back to before they had an archive, asked by a folder that does not name it, leave nobody who knows of it. The cluster never has all of an input, so it can't supply one that no submitter archived.
By reasoning, none of these is a bug of the rule. The first two are losses by the archive, which could as well come just after the deletion. The third is [a restore of too many disks](too-many-stale-disks.md), which is open and has its test. In the last the run is spared, as `SafeguardsTest.aRunIsKeptWhileTheArchiveLacksItsInput` shows.

**Tests.** The cases of `SafeguardsTest` and `LatestArchivedRunTest`, all of which failed before. `DeletionsTest` has the recovery, and a log of version 0.2.0.

**Cost.** There are new entries, fields and requests. A command asks for one more status if there is an archive, and `submit` always does. Every client of a cluster with an archive must reach it, or decline it with `archive=`.
`idem archive` makes about eight requests for each run that is there already, and three for each input file, and reads once what version 0.2.0 archived. After an upgrade, a rule that waits deletes nothing until an operator's folder has named the archive.
