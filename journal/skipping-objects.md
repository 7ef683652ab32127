# Skipping unchanged objects

## The problem

With [remembered tasks](remembered-tasks.md), every object still serves all its requests again. That is a tenth of `night`, and all of a program without tasks, such as a graph of deals.
An edit of one treaty changes two objects in 40,000. [docs/skipping.md](../docs/skipping.md) says what holds now.

## The design

A run that remembers has a *fingerprint* of each wired object, made by whoever wired it, and ends with a *profile* of each. The leader compares a new run's fingerprints with its base's, and gives it
a smaller plan: the same packs and shards, with a role for each object. These options were only reasoned about.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How is an object skipped? | It is not started, and requests to it are dropped in the sender's shard. | Each object follows its tape until its input differs. That needs no guess, but sends all 2 billion requests of `night`, and needs 67 GB of tapes. |
| Who stands in for a skipped sender? | The receiver feeds its own inboxes from its own tape. One tape then serves for feeding, for the hub's check and for the receipt. | A stand-in object for each sender. It needs a tape for each channel, and the words cross the network twice. |
| Where do tapes live? | In the cache of remembered tasks, as sealed pieces whose bounds depend only on their number. Any replay writes the same pieces, and finding, bounding and deleting them needs no new code. | Among the results, as an audit's do. That is five synced copies of a gigabyte each night, with no eviction. |
| Who makes the smaller plan? | The leader, as it admits the run. | The client. A node would have to repeat that for a submitter, and both would need the base's records. |
| What if a guess fails, or a tape is lost? | One entry in the ledger puts the whole plan back. So does any other failure or trouble, so a smaller plan never decides that a run has failed. | Waking single objects. It saves little, since a failed guess shows early. |
| What does a smaller run record? | Nothing. Its descendants are compared with the latest whole run. | Splicing two runs' profiles, and writing the group's gigabyte again for each what-if. |
| An inserted object shifts the later ids, and histories hash those. | Objects are matched by name. One whose senders' ids have moved has its history folded again from its tape. | Naming senders by a hash in the receipt. That changes every receipt in every stored manifest. |
