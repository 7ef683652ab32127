# One policy for where copies go

**Problem.** A result went to the three disks after its publisher's, so [three machines of twelve took a whole run](bugs/results-share-three-disks.md) while the control group went on.
Six classes each had their own idea of "enough different machines": `Put`, `Repairer`, `Disks`, `Custody`, `DrainAudit` and `SeatKeeper`.

**The policy.** `ReplicationPolicy` is a pure function of the disks, each with whether it is live, draining and a voter's. It hands out `CopyRule`s: lists of goals of
the form "so many failure domains, on disks of this kind". One routine checks a rule, and one picks the disks that would meet it, narrowest goal first. There is a rule for saving, for what repair keeps,
for a drain, and for checkpoints, whose placement has not changed. The choices below rest on reasoning and on `DurabilityTest`, unless they give a figure.

## How many copies
| option | copies of five voters and others | why not |
| --- | --- | --- |
| Any three, spread better | 3 | Three machines that don't vote still take some results. |
| A bare majority of the voters, and one other | 4 | Every save waits for the slowest of three, so one paused voter holds it up for 0.7 s. One replaced voter leaves the blob on a minority. |
| **A majority and one more, and one other** | 5 | Chosen. |
| Every voter, and one other | 6 | A fifth more, for a second replacement without copying. |

A save waits only for the majority. If it also waited for the machine that does not vote, one full or slow disk would stop all saves in a cluster of six.

The cost is that the voters' disks bound the cluster's results: each holds four fifths of them or more, and three full voters stop all saves, however much room the others have. The message says to drain one.

`bench/run medium --nodes 8 --heap 800m` took 172 and 134 core-seconds before this change and the [confirmations](confirming-to-the-holders.md), and 176 and 147 after, run alternately. Other work overloaded the machine
several times over, so that shows no more than that the cost is not gross. A large upload was not timed. Its client sends five copies in place of three, and each voter takes four fifths of it, where any node took three shares in as many as there are nodes.

## While a new voter is still copying
A blob on voters A, B and C is on two of five once A's seat has gone to an empty F. The group then survives the loss of B and C, and the blob may not.

**The spare copy** covers one replacement with no copying at all: four of five become three of five. Repair starts as soon as A is suspected, and copies to the surviving voter that lacks the blob, fewest copies first.

**Holding the seat back** until the copies are made would keep the slogan true for any number of replacements. We rejected it, since it saves no byte. If B and C go in that time, the blob is lost either way, and
the slogan holds only because the group has died too. A dead group repairs nothing, so a blob that still had one copy would then stay at one. With terabytes the group would also be a voter short for hours.

**So the seat is given at once, and the cluster does not call itself settled** until a majority of the new voters has every blob that can be reached. What an operator asks for, a drain or a removal, waits for that too.
The promise is thus: since the cluster was last settled, a minority of the voters may be lost, with any number of other machines.

While Raft changes seats, both lists count as voters. A change takes out one seat and adds one at most, so a majority of their union meets every majority of either.

We also weighed keeping all the non-voting copies on one standby and seating that one next, so that a new voter has everything already. That makes one more machine hold all the data, and helps for only one more replacement.

## What can be added
- **Zones.** A site's failure domain becomes the zone where there are three or more, and the machine otherwise. Seats and copies are then spread alike, and a majority of the voters can't lie in one zone.
- **Workers.** A flag on `Site` keeps them out of `spares` and out of every goal for lasting blobs. A checkpoint that must outlive all workers is one more rule.
- **Terabytes** can't sit on five voters. The small list that names a large blob's chunks stays under this rule. The chunks go to *groups* of servers, each as large as the control group and spread over the same zones, under the same
  rule within the group, or to an object store, which is a tier with a rule of its own. The promise for them is then in terms of zones or groups, since no placement off the voters survives the loss of every other machine. See [what the store still needs](store-for-terabytes.md).
