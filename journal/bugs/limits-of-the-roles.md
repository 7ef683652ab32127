# Limits of the roles that exceed none

**Found by** reading [the documented limits](../../docs/access.md#limits). All of this page is reasoning, and nothing was changed.

| limit | why no role is exceeded |
| --- | --- |
| A worker's certificate can do all that a server's can. | There is no worker's certificate. `--role worker` says what a node stores, and its certificate has the role `node`. A worker computes results, so a lesser role could not stop it from forging them. |
| A submitter can take a key before another does. | Keys belong to the cluster. The second submitter is refused and told who has the key, and is never handed that run. Keys for each name would start a second run when a job is retried under another certificate. |
| There are no quotas or private runs. | A reader's role is to see every run, and no role promises a share of the disks or the queue. |
| Roles don't cover the archive, `--http` or a dashboard. | None of them takes a certificate. The archive has its store's own permissions, and a dashboard shows what the certificate of whoever opened it may see. |
| A flood crowds out new connections. | A stranger is served nothing, and can't be told from an honest caller before the handshake. |
| A test key is in the history. | Each cluster trusts only the authority that its own `init` made. |
