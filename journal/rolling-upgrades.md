# Rolling upgrades

**Problem.** Processes of different builds refused each other, so an upgrade stopped the cluster, and failed every run that was under way. One patch of the JDK was enough, or a new `tzdata`.

The refusal guarded against two things: messages that the other end misreads, and two builds computing for one run. They are now guarded apart, by the protocol's version and by pinning.
Except where there are figures, the options below were weighed by reasoning, and only the chosen one was built.

## Who coordinates a run of another build
- *The leader hands over to a voter of the run's build.* The engine's messages would then stay out of the protocol. But runs of two builds could not go on at once, and upgrading five voters of 600 nodes would
  start every run again, on five nodes.
- *Any leader does* (chosen). A coordinator loads no class of the program and reads no image. The cost is that `Direction` and `Report` are in the protocol, so a change to them rules out a rolling upgrade.

## Where a new start comes from
- *The checkpoints.* They hold suspended frames and the JDK's own fields, which both differ between builds.
- *The initial images, with classes that are rewritten anew.* That costs a submission nothing. But the images' format would be frozen, and a run wired under one set of zone rules would go on under another, and so give
  bytes that no one machine gives.
- *The client submits again.* It may have detached, and it has the old build.
- *A node wires the program anew* (chosen). The cluster already had the original class files, and the files that objects read. A submission now adds those that only the wiring read. The small ones are joined as one file, since a thousand
  blobs would each cost a sync. Over 256 MiB they are left out, because a wiring that reduces a huge file on the client must not begin to upload it.

The comparison needed no new code. A run that has gone back to its beginning already withholds new results until the saved ones have come again (`ReplayGate`).

## When a run leaves its build
- *As soon as another build has more cores.* That wastes less of a long run. But a trial run on the first upgraded node would be moved straight back to the old build, and a run that is nearly over would lose its work.
- *When it can't go on* (chosen). The operator then decides, by when the last node goes. A run that is too large for the nodes that are left would have failed on the way, so nodes of other builds count as away, and it waits.

A run never leaves for fewer cores than it may get back. Otherwise a partition, with one upgraded node on the leader's side, would strand it on that node.

## What the protocol's test sees
`ProtocolShapesTest` lists the shapes of all records that are sent, and the drawings of the formats that are written by hand. Codecs refuse unknown fields, and number untagged kinds by their names' order, so there is no compatible
addition. It does not see a change of meaning, or a hand-written format that changes without its drawing. Builds that speak two versions would allow more rolling upgrades, and are not built.

## Trials
Five node processes on three cores were restarted one by one, with SIGTERM, from Temurin 25.0.3 (zones 2026a) onto conda-forge's 25.0.1 (zones 2025b) and a build that can't read the old one's initial images.
A client of the old build listed the runs 32 times meanwhile, and always got its answer, in at most 6.2 s against a median of 4.0 on those overloaded cores.

| run | what happened |
| --- | --- |
| `catloss`, small, seed 7, 60,000 samples, audited | It started again after 147 results, and finished. `verify` said `identical`. |
| A program that publishes a time in Moldova in 2024, whose rules the two JDKs have differently | It failed, named both builds and the result, and kept the old bytes. |
| A wiring that opens a file of 300 MiB | It went on until the last node had gone, and then failed with the limit in its error. |

The last node took its whole 25 s of grace to stop, since the third run had nowhere to go. The others took 5 to 7 s.

**A wrong first design.** All the wiring's files were joined at first, and so went up only after the wiring. A million policies are 57 MB. With three nodes and the client on three cores, `submit --detach` took 12.2, 12.8 and 12.2 s
before the change, and 14.5, 13.8 and 10.4 s with it. A file of 1 MiB or more is now stored by itself, from the moment at which the wiring opens it.
