# Limits of the roles that exceed none

**Found by** reading [the documented limits](../../docs/access.md#limits). All of this page is reasoning, and nothing was changed.

| limit | why no role is exceeded |
| --- | --- |
| A worker's certificate can do all that a server's can. | There is no worker's certificate. `--role worker` says what a node stores, and its certificate has the role `node`. A worker computes results, so a lesser role could not stop it from forging them. |
| A submitter can take a key before another does. | Keys belong to the cluster. The second submitter is refused and told who has the key, and is never handed that run. Keys for each name would start a second run when a job is retried under another certificate. |
| There are no quotas or private runs. | A reader's role is to see every run, and no role promises a share of the disks or the queue. |
| Roles don't cover the archive, `--http` or a dashboard. | None of them takes a certificate. The archive has its store's own permissions. `--http` changes nothing, and names no run. A dashboard asks the cluster anew for each page of a run and each result, so after a revocation it shows only the last status that it had, with an error. |
| Even a reader writes and deletes under the archive's `witness/`. | Whoever has that right in the store can, with the store's own tools, make commands refuse the cluster, or take away what would show a restore. That is so with any certificate or none, and a revocation does not end it. It changes nothing in the cluster. No signature could stop a deletion, and without a reader's marks, what it was told could be taken back. |
| A submitter can make the retention rule wait for the archive. | That only keeps runs for longer, and is in the log of changes. |
| Nodes trust each other wholly. | The role `node` is the highest, and no promise covers a node that lies. [Its revocation](revocation-binds-only-who-heard.md) is a known issue. |
| A flood crowds out new connections. | A stranger is served nothing, and can't be told from an honest caller before the handshake. |
| A test key is in the history. | Each cluster trusts only the authority that its own `init` made. |

## Since then

Three of these did exceed a role, and have pages of their own: [a worker's key](worker-key-forges-and-destroys.md), [the witness](reader-can-alter-the-witness.md), and [a reader's word that the cluster has gone back](reader-suspends-deletions.md).
A later review listed the others again, with the check as the only confinement of a program, and a submitter's free choice of priority. None of them breaks a promise, and each is among the manual's limits.
