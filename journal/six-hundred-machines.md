# 600 machines: `night` did not finish

**The target** was `night` in 120 s under the standard faults. On 64 VMs, an input that gives each node the same work took
100 s under those faults, so we tried 600 one-core VMs. Three attempts without any injected fault all failed to finish. No
wrong result was seen, but there is no time to report.

| attempt | what had changed | what happened |
| --- | --- | --- |
| 1 | | All 600 joined in under a minute. At submission the leader changed four times in 8 s. The first epoch took two minutes to commit, and the first results came after 129 s. A moved shard then couldn't fetch its checkpoint, and the run started again. We stopped it at 200 s. |
| 2 | nothing, by mistake | The leader changed at submission, nine nodes were suspected, and no result came in 50 s. |
| 3 | the first two remedies below | 599 joined, and the one node that we looked at had 591 connections before submission. No result came in 130 s. We did not keep this attempt's logs. |

**What we know.** These VMs talk through tunnels that run on their one core, and above 256 machines those are set up on demand.
During each attempt, the VMs' own monitoring listed 15 to 50 machines as having missing links, and most others could not
reach a few of them. Largely the same machines recurred. Some stayed listed after our processes had been stopped. Most of
them still reached the leader, so they counted as alive, and a run needs every shard. We did not establish whether our
traffic broke those tunnels or their hosts were overloaded anyway.

**Remedies.**

1. *A storm of our own making.* A host that had no view yet reported every 50 ms, and each report was answered with the
   owners of all 4,369 shards. That is up to 12,000 large answers a second from one core. We found it by reading, and it would explain the changes
   of leader. Such a host now reports twice a second, and gets at most one reminder in 400 ms.
2. *Opening connections early.* A run has hundreds of nodes dial the same few holders in one instant. `Acquaintance` opens
   five a second after joining, and keeps them in use. It did what it should, and was not enough.
3. *Working around nodes that can't reach each other.* Until then, such a pair stalled a run for as long as the fault lasted.
   Hosts now knock on a silent peer, and report it after 6 s. `Quarantine` moves shards off the fewest nodes it can find
   that cover the complaints, for a minute, and twice as long each time after. It is tested with a lasting cut between two
   of four nodes. **It has not been tried on 600**, since nothing that we could measure more cheaply predicted success.

**What would be needed.**

- Reproduce partial reachability cheaply: 64 machines, with a tenth of them losing a random third of their links. Quarantine
  does not yet cover fetching: a node whose pack or checkpoint holders are all out of reach just waits.
- Try 256 machines, where the tunnels are permanent, to separate our limits from the network's.
- Fewer peers for each node. Every node now sends claims straight to about 65 others, and the sources of events to
  hundreds. Routing through a grid would need about 50 connections a node, for one more hop.
- Pack each node's initial shards together. Now a node fetches about seven packs from seven places.
