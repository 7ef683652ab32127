# Disks that fill up, fail and rot

## The problem
An independent test with real processes lost access to saved results in two ways, though every byte was still on a disk.

- With three full disks, one election left each voter's `raft-meta` empty. Ratis writes it to a temporary file and renames
  that when the stream closes, even if the write has failed. The seats then counted as lost.
- One flipped bit in `identity` made a folder a new disk. The ledger named the old one as the holder, so its copies were "gone".

Both were single cases of a wider ignorance: nobody had tried what each write does when it fails. So besides the two fixes there is a sweep.

## Ratis's small files
The options were weighed by reasoning, and only the chosen one was built.

- *Check for space before an election.* The check and the write race, and it does nothing for an I/O error or a flipped bit.
- *Guess the term from the log when `raft-meta` is unreadable.* A vote in a term with no entry would be forgotten, perhaps
  by all voters at once, and that term could have two leaders.
- *Copy `raft-meta` after Ratis has written it.* It uses only public calls, but it must be done on each path by which a term
  leaves the seat, a vote still needs a free block, and Ratis does not tell us when its write has failed.
- *Chosen: a `VoteFile` of our own,* which at first took its place by a private field, and is [now written from the calls](leaning-on-ratis.md). It is a `MirroredFile`: two checksummed copies, written over
  in turn, which needs no free space. The configuration is kept likewise, and
  whatever else Ratis wants to find is made from these at each opening.

A temporary file and a rename would do for a torn write, but not for a flipped bit or a full disk. Two records in one file
would not survive that file's being emptied.

## Room
The store always left 32 MiB free, which is no help when another program fills the disk. A voter now holds 16 MiB of ballast.
Giving it up as soon as the disk is full would hand it to whatever is filling the disk. So a seat takes 4 MiB only as it
opens, which is after a restart or a failed write.

A run used to fail when too few disks had room. It now waits, since a fault may cost only time, and only `submit` is refused.
The price is that a run whose own checkpoints don't fit waits until someone acts, so `status` says which disks are full.

With three node processes on 100 MiB of tmpfs each, filled to the last block and all restarted, `idem results` had all 11
results 4.6 s later. With the ballast taken away too, it had them 1.5 s after space was freed. Each was tried once.

## Copies by content
A mirror of `identity` is enough for one bit. For the loss of both, a fetch asks every live disk for the hash before it says
"gone", and repair records a copy that a survey finds on a disk that is not among its holders. Checkpoints are not sought in
this way: they can be computed again, and a thousand nodes would each ask a thousand.

## The sweep
Ratis writes through `RandomAccessFile` as well as `java.nio`, so a file system provider would miss some calls, and FUSE or a
device mapper needs root. A preloaded library sees them all. It only passes each call up to Java, where `Platter` keeps what
POSIX promises to be durable and no more. The nodes are real, but share one JVM: a trial takes about 2 s of CPU.

A step is named by its stage, its kind of file and its place among those, since threads race and a plain count would drift.
A fault on one node of three is hidden by the other two, so most faults strike every node at the same step, and a cluster of one is swept too.

| Found by | What was wrong | Now |
| --- | --- | --- |
| reading Ratis | It syncs neither the folder that names a new log segment, nor a snapshot that it is sent. | `SeatStorage` does, before the seat confirms them. |
| reading Ratis | It goes on leading, or following, after a write to its log has failed. | The seat closes. |
| reading Ratis | An entry that is torn by a power cut fails its checksum, and all voters write it at once. | `TornTail` drops it. A flipped bit still makes the seat lost, and not stale. |
| the sweep | With one node of three dead, a failed write closed the other two seats until the dead one returned. | A process knows what its own seat had synced (`Promises`), so it needs no survey. |
| the sweep | A new seat that reopened before it had logged its own admission never voted, and the group had no majority. | `Newcomer`. This was also why a group of one could be stuck on its way to two. |
| the sweep | A power cut took the names of results that had just been saved, and damage to every log took the other record of them. | A name is synced beside its bytes. |
| the sweep | A write that failed while a seat was closing left Ratis spinning, and the seat never closed. | `LedgerMachine` records the failure, and does not throw it. |
| the sweep | A node that had closed still wrote its ballast. | It does not. |

Two mistakes were the sweep's own. It left a stopped node down after a power cut, which a group of three is not meant to
survive. And it waited for a snapshot on an idle cluster, though Ratis tries a failed one again only at the next entry.

## What the sweep counted
The whole sweep ran on `9650e13`, in 27 minutes on about five cores: 944 steps, each with every fault that applies to it.

| Fault | Survived | Step not reached | Other |
| --- | --- | --- | --- |
| I/O error on each node | 942 | 1 | 1 never started, since another process took its ports |
| I/O error on one node | 366 | 2 | |
| No space | 907 | 3 | |
| Power cut | 307 | 1 | 1 hung as a seat closed |
| Power cut that tears | 621 | 2 | 2 hung likewise |
| Damage to a kind of file | 144 | | |

No trial lost a result or changed one. The steps that were not reached are writes of the index that fell into the next stage.
A power cut on one node alone was added afterwards, and all 164 of its trials passed. So did 152 of damage, once closed
segments were among the 19 kinds of file. Where every voter's log or snapshot is damaged, the trial recovers the cluster first.

With the hang fixed, every power cut and every step on `voters` or a snapshot was tried again on `237f962`. Of 1,332 trials, 1,330
passed and one was not reached. In the last, during founding, a node was never started again after its power cut. The cause was not
recorded. The likeliest is that a thread it left behind wrote to its folder while the sweep was restoring that, which the sweep now prevents.

On `45f468b` the whole sweep ran again, shared among 48 two-core VMs. Six trials failed and one share never began, each
because a node could not listen on its port. Our first guess was a listener that a failed start had leaked. But those VMs
draw outgoing ports from 16,384 up, all seven ports were even, as the kernel prefers for those, and one answered in Idem's
protocol though its node had never started. A peer that keeps dialling a closed port of its own machine ends by connecting to itself.
`FreePorts` had assumed the usual range, and now reads it. With that, the seven shares ran again, and of all
**3,465 trials, 3,438 survived, 27 were not reached and none failed**.

To see that the sweep can fail, fixes were taken out. Without the sync of a new segment's name, 3 of 3 power cuts lost the
ledger. Without `Newcomer`, `TornTail` and `Promises`, 3 of 18 power cuts while one node became two left no leader.

**Reads** were added later, with a last stage in which every node restarts: 741 more trials. Of the first 62 that ran, one found
[a voter with an empty ledger](bugs/unread-digest-empties-the-ledger.md). With that fixed, 193 of the 302 that strike a lone node, or every node as all restart, ran on four cores
before the time was up, and all survived.

On `1293f960` it had about 5,700 trials. Of those, about 2,600 ran, in an order that is drawn from their names. Nine were not reached, and all the others survived.
On `c8d2c4e4`, with folders of format 3, all 5,835 ran, in 84 minutes on a busy machine. Eleven were not reached, and the other 5,824 survived.

It does not fail the opening or listing of a file, reorder the sectors of one write, or strike during a recovery, and it makes one fault at a time.
