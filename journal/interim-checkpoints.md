# Interim checkpoints, and moves that copy first

**Problem.** On 600 one-core VMs a fault cost about 6 s, and single waits reached 19 s. Many came long after the verdict, while
shards moved or nodes returned. A commit needs every shard, so it was seldom recent; a shard moved only just after one, and then
stood still while it was fetched and replayed.

## Options
Only the last was built, and the rest was reasoning. The first and the third have [since been tried](successors.md), and interims now go to a
successor's memory, not to disks.

| option | why not |
| --- | --- |
| Every shard sends its changes to a successor's memory each second | An image outside an epoch must carry its shard's untrimmed output, so this sends the main job's traffic once more for each successor. A cut of 60 nodes in 600 needs three, and checkpoints were already most of the bytes. |
| An epoch that survives a change of owners | Senders would have to reopen sealed checkpoints, and shards pin again. It is enough that shards move only between a commit and the next call: then only a fault abandons any work. |
| Starting a successor on a suspicion | Verdicts took 0.02 to 0.06 s after a kill, and about 1 s after a pause or a cut, of which the judges need 0.8. That leaves 0.25 s to gain, in two faults of six, for logs that feed two live copies. |
| Scattering a node's layers over many disks | Successors are scattered already, and need not be holders. With one set of three disks a node, a cut of 60 in 600 takes all the copies of some lost shard in 6% of cuts; with a set for each shard, in about 35%. |
| **A shard takes a checkpoint by itself when that pays** | It is one mechanism for both questions. |

An *interim* checkpoint is an image, the shard's whole logs, and how many batches it has taken from each sender. It goes to the
same disks as any layer, and the coordinator merely remembers it. The entry that gives the shard a new owner puts it in place of the
committed checkpoint. That is safe because it is what a survivor would be: later than the commit, with all its output at hand.
Nothing is trimmed or forgotten on its strength, so it needs no pins, and the next commit makes it garbage.

- **A move** has the owner take one, unless a replay is cheaper. The successor fetches it while the shard runs on, and one entry
  then switches all that are ready.
- **A hub** takes one once its replay would cost twenty times as much, and only where commits are slow.

## The other waits
| wait | how we knew | remedy |
| --- | --- | --- |
| A lost node stayed inside the tree of every future that it had subscribed to. With a lead of 30 periods, each of those would lose a branch until the next epoch's pins. | Reading | Only nodes that own shards pass values on. |
| Senders sent a restored shard their whole logs. | Reading | They ask first what it has. That costs a round trip. |
| A replay got an equal share of a busy core. | Reading | For its first second it is charged a sixteenth. |
| Six of nine rounds of moves stopped the run for 1.0 to 1.3 s, until a pin fetched a value. | 100 simulated nodes | `Waves` held the value for a shard that had left. Afterwards, none of ten did. |
| The first checkpoint stored the catalogue's 37 MB again, three times. | 64 VMs | A large initial image is a layer. A restore fetches it in 16 parts, side by side. |
| Each of a run's last three epochs waited for every host to report that it was idle. | Reading | An epoch that finds nothing moving is followed at once. |

## Figures
Single runs. Seconds lost to each fault, in the order of the standard six, on simulated nodes:

| program, nodes | | wiped | paused | leader | cut off | publisher | reset | mean of all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `Periods`, 200 | before | 1.68 | 1.26 | 0.09 | 3.95 | 0.25 | 0.67 | 1.15 |
| `Periods`, 200 | after | 1.75 | 1.33 | 0.17 | 3.17 | -0.17 | -0.33 | 0.76 |
| `Pipeline`, 100 | after | 1.70 | 0.36 | 1.70 | 3.75 | 0.99 | -0.80 | 1.10 |
| `Pipeline`, 600 | after, with the new placer | 3.21 | 1.90 | 0.00 | 5.18 | 1.90 | | 2.44 |

`Periods` has no futures and next to no state, so it shows little of all this, and its two rows differ by less than two seeds might.
The last row is measured against the best pace without faults, not the mean. Its first fault struck at the start, it ended before
the sixth, and its longest stall was 1.7 s. Simulated nodes are never cold.

On 64 VMs, with the new failure detector too, a ninth of `night` saved 397 of its 402 results in
140 s under the faults, and all in 133 s without; the longest wait was 2.3 s.

## Wrong guesses
- **At first any shard took one after 0.6 s of work.** Where all shards are busy they all did, epochs became rare, and the disks held
  39% more than they may. Hence the condition that commits be slow.
- **We priced a byte at 20 ns, and counted all of a task's time as replay.** On six nodes at `night`'s load, interims then stored
  195 MB beside the epochs' 640, all of which was stored again. A byte now costs 60 ns, and work done ahead counts a quarter.

## Weak
- No interim builds on another, so each is larger than the last until a commit.
- A moved shard sends its logs again, though its receivers have them.
- A commit's entry has about 90 bytes for each layer of each shard, and an entry may have 4 MiB.
- A cut that takes an owner and its three disks is waited out.
