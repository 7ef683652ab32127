# A certificate for workers

**Problem.** Rented workers had the servers' role, and the Helm chart gave both one key. Whoever read a worker's disk could pose as the leader to a client, begin a generation, or revoke the servers.

**The wrong guess** was that this takes one more row in `Permissions`. Reading every use of a peer's role found six ways round such a row.

| way | what now holds |
| --- | --- |
| Any request is served on any service, and a routed frame counted as the owner's. | A routed frame counts as a worker's, with or without TLS, so every simulated run checks that the list of a worker's requests is enough. |
| `PassOn` and `JoinThrough` make a server send a request in its own name. | The inner request is judged. |
| Roles were checked only for requests. A worker could *answer* as the leader, or forge a vote as a pair's relay. | `Calls` marks the requests whose answers need a server's certificate. |
| A worker could join as a server, and be made a voter. | Its `Join` must say that it is a worker. |
| A greeting draws its hearer into a later generation. | Only a server's does. |
| Every connection spreads revocations. | A worker's list only makes its hearer ask the leader. Ignoring it would have left workers uninformed in a large grid, where many have no connection to a server. |

**Not built.** Views, routed packets and results are not signed, so a worker's key can still forge results, destroy data and stall the cluster. Signing views would stop a false leader in the gossip, but a worker that computes can forge a result anyway.
So the gain is narrower: a stolen worker's key can be revoked for good, without replacing the owner's key, and can't deceive a client about the ledger meanwhile.

**Cost.** A worker with such a certificate no longer tells an old group of a recovery, or carries the calls of a pair whose link is broken. Servers still do both.

**Tests.** `WorkerCertificateTest` tries each way, and `RolesTest` runs a worker's process.
