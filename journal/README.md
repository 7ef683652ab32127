# The journal

Each entry is one decision: the problem, the options with their measurements, what failed, and why one was chosen. An entry
describes the code as it was then. For how it is now, read [ARCHITECTURE.md](../ARCHITECTURE.md) and [the manual](../docs/README.md).

## Programs
- [api-shape](api-shape.md): why an object is a class behind an interface, and the API's other choices.
- [csv-as-people-save-it](csv-as-people-save-it.md): which forms of CSV are read, and which have two readings.
- [declared-decimal-marks](declared-decimal-marks.md): where a user declares the decimal mark, and how a written table shows it.
- [sent-collections-keep-their-order](sent-collections-keep-their-order.md): what a copy of each kind of set and map lost, and which comparators travel.
- [knowing-unchanged-input](knowing-unchanged-input.md): a keyed fingerprint of every byte spares a later submission its hashing.
- [objects-read-input](objects-read-input.md): how a read waits, what is uploaded, and how a file is held to the same bytes.
- [parquet](parquet.md): which libraries read and write tables, and how their bytes are kept the same.
- [nested-parquet](nested-parquet.md): structs, lists and partitions in Parquet, and how ceded losses differ from Oasis's.
- [everyday-and-data-review](everyday-and-data-review.md): an independent review of values, JSON, nested Parquet and input in S3, and how the JDK's normal draws got back into kernels.
- [serving-by-sender](serving-by-sender.md): why an object selects a sender, and not a method.
- [oasis-in-batches](oasis-in-batches.md): why the first `oasis` sent 64 events in a request.
- [oasis-as-tasks](oasis-as-tasks.md): why `oasis` now runs batches of events as tasks over flat arrays, and what it costs.
- [oasis-beyond-its-documents](oasis-beyond-its-documents.md): what Oasis's documents leave out, and how each such rule was settled.
- [oasis-follows-a-runs-folder](oasis-follows-a-runs-folder.md): where a run of Oasis leaves its options, and which defaults differ.
- [where-an-exception-came-from](where-an-exception-came-from.md): whole stacks from suspended frames, and following a failure across futures.
- [program-logs](program-logs.md): why nodes keep logs beside the protocol, and how printing is kept from changing a result.
- [parallel-collections](parallel-collections.md): how functions travel, why no cut of the input shows, and passes for what does not fit.
- [changes-to-shared-values](changes-to-shared-values.md): how a task notices that a function has changed a capture or a shared element, and what that costs.
- [resources-as-code](resources-as-code.md): a jar's resources become constants in generated classes, and Kotlin's data classes become records.
- [progress-and-settings](progress-and-settings.md): how a run's bar is summed, and how a misspelt setting is found.
- [groups-are-program-code](groups-are-program-code.md): how a class of the API can wait.

## The check
- [the-graph-from-a-copy](the-graph-from-a-copy.md): finding who can call whom by copying each object.
- [static-state](static-state.md): why each object has its own static state, and how frozen tables stay shared.
- [libraries](libraries.md): why a library's forbidden call fails when it is reached, and what else real libraries needed.
- [stable-identity](stable-identity.md): hiding addresses from hashes and iteration orders.
- [hazards-in-the-jdk](hazards-in-the-jdk.md): searching the JDK's bytecode for ways in which the machine shows.
- [class-initializers-in-a-restore](class-initializers-in-a-restore.md): why threads that restore together do not deadlock.
- [hostile-programs](hostile-programs.md): jars that lie, and wiring that never ends.
- [attack-on-the-check](attack-on-the-check.md): what an independent review got past the check.
- [enforcing-at-run-time](enforcing-at-run-time.md): hidden waits, foreign references and disguised overflows, and how deep a recursion may go.
- [jit-crash-on-allocation](jit-crash-on-allocation.md): a crash of the JVM's compiler, and the way around it.
- [looking-for-faults-of-c2](looking-for-faults-of-c2.md): upstream's reports, a generator of hot methods, and what the rewrites cost.
- [a-second-opinion](a-second-opinion.md): twins, spot checks, and the replay of one object.
- [the-reach-of-spot-checks](the-reach-of-spot-checks.md): how many wrong bits 3% can find, and what each way of checking costs.
- [a-judge-without-c2](a-judge-without-c2.md): how `verify`, `reference` and a whole cluster do without the optimizing compiler.
- [why-the-optimizing-compiler-stays](why-the-optimizing-compiler-stays.md): what it would cost to do without the compiler that has been wrong.

## The reference, and verifying a run
- [reference-threads](reference-threads.md): a thread for each busy object, and how the end is found.
- [locating-a-difference](locating-a-difference.md): naming the object and request at which two runs part.

## The engine
- [remembered-tasks](remembered-tasks.md): what a task's key must cover, where replies are kept, and what reuse saves.
- [what-ifs](what-ifs.md): saying what an edit changed, the fuzzer of edits, large arguments and replies, and what remembering costs.
- [what-a-reuse-costs](what-a-reuse-costs.md): where a reusing run's time goes, cheaper seals and reads, the full `night` on a full disk, and what keeps a deal and the collections from their targets.
- [skipping-objects](skipping-objects.md): what a smaller plan may leave out, how tapes stand in for it, and what an edit then costs.
- [recording-by-default](recording-by-default.md): what made tapes cheap enough for every run, digests for probes, and why a deal's edit misses 5%.
- [reuse-and-two-processes-reviewed](reuse-and-two-processes-reviewed.md): an independent review that found no stale answer, a spot check that spoilt skipping, and what recording and a second process cost.
- [untangling-shard](untangling-shard.md): the six classes behind `Shard`, and one list of what a checkpoint holds.
- [untangling-hosts](untangling-hosts.md): the parts of `Coordinator`, `RunHost` and `ShardRunner`, and the orderings between threads that they keep.
- [requests-as-words](requests-as-words.md): generated stubs that encode a call without allocating.
- [channels-as-word-streams](channels-as-word-streams.md): numbering, hashing and dropping repeats, pair by pair.
- [futures-by-pins](futures-by-pins.md): how long a future's value is kept, and how it reaches its holders.
- [large-values](large-values.md): sharing what objects only read, not storing what nobody needs, and the collector.
- [stack-walks](stack-walks.md): how one `Runnable` made every wait walk the stack, and counting callbacks instead.
- [suspendable-frames](suspendable-frames.md): turning a blocked method into plain data.

## Checkpoints
- [independent-checkpoints-or-epochs](independent-checkpoints-or-epochs.md): two designs, both built and measured.
- [tables-without-addresses](tables-without-addresses.md): one answer from a hash table, whatever its keys do.
- [exact-snapshots](exact-snapshots.md): restoring an object as if it had never moved.
- [idle-objects-in-checkpoints](idle-objects-in-checkpoints.md): repeating what was written of idle objects, without reading them.
- [incremental-images](incremental-images.md): storing only what has changed.
- [large-state](large-state.md): checkpoints of millions of small objects that cost what has changed.
- [what-checkpoints-cost](what-checkpoints-cost.md): their disk and time, and the remedies.
- [room-for-logs](room-for-logs.md): why a run with little state keeps more of its logs, and what checkpoints and moves cost a million policies.
- [bounding-the-replay](bounding-the-replay.md): timing checkpoints so that a loss at any moment is soon made good.
- [what-a-replay-costs](what-a-replay-costs.md): a profile of the main job's replays, and why their tasks are spread and not recalled.
- [interim-checkpoints](interim-checkpoints.md): moves that copy first, hubs that checkpoint by themselves, and the other waits after a fault.
- [successors](successors.md): sending changes to another node's memory, and starting it before the verdict; five designs, all built and measured.
- [what-a-fault-waits-for](what-a-fault-waits-for.md): each fault on 600 VMs, traced twice, and the waits that went.
- [what-faults-cost-at-scale](what-faults-cost-at-scale.md): the faults of `night` and `million` one by one, and recovering before a verdict while machines keep going.
- [blob-store](blob-store.md): three copies of everything, despite slow, dead and rotting disks.
- [replication-policy](replication-policy.md): saved data on a majority of the voters, and why a new voter does not wait for its copies.
- [night-and-sharing](night-and-sharing.md): a plan for sick machines and for many runs at once, and the order of its steps.
- [one-rating](one-rating.md): how a fixed piece of work finds slow nodes, for all runs.
- [one-rating-reviewed](one-rating-reviewed.md): what an independent review of the rating tried, what held, and why slow nodes were missed.
- [what-the-leader-does](what-the-leader-does.md): what the leader's core goes on, and why the coordinators stay there.
- [handing-over-a-shard](handing-over-a-shard.md): moves that replay nothing, and where the code departs from their design.
- [a-local-gate](a-local-gate.md): why a loss withheld results for so long, one round of answers, and a design that asks only witnesses.
- [one-slow-path](one-slow-path.md): why one sick node delayed every detour, and what a fetch after a cut waits for.
- [one-scheduler](one-scheduler.md): order, trials, suspension, weights and allotments as built, and a design that keeps programs out of the voter's heap.
- [two-processes](two-processes.md): how a voter's programs got a process of their own behind the same port, and which nodes have one.
- [stragglers](stragglers.md): how a node that was always slow is told from heavy shards, and why it gets none.
- [workers-and-zones](workers-and-zones.md): checkpoints that outlive every worker, seats spread over zones, and when a node is forgotten.
- [partial-commits](partial-commits.md): committing the survivors' checkpoints while machines keep going, and why that is safe.
- [confirming-to-the-holders](confirming-to-the-holders.md): a result is reported only once its holders know that it is saved, so a recovery need not guess.
- [store-for-terabytes](store-for-terabytes.md): a design, partly built, for blobs as lists of chunks and for one list of each run's results.
- [packing-small-results](packing-small-results.md): why a shard puts many results in one blob, and how a voter lists a million in 80 bytes each.
- [input-stays-in-s3](input-stays-in-s3.md): how nodes hash, pin and read objects, who may name them, and what is left.
- [repair-waits-for-a-silence](repair-waits-for-a-silence.md): which copies can wait 15 s for a silent holder, and which can't.
- [asking-slow-disks](asking-slow-disks.md): why a run was accepted late beside sick machines.
- [results-in-pieces](results-in-pieces.md): a result's chunks are recorded as they fill, so it may outgrow any heap.
- [an-old-cluster](an-old-cluster.md): what 100,000 results cost, and why they are still in the voters' heaps.

## Placement
- [partition-by-shape](partition-by-shape.md): cutting the graph into shards before anything has run.
- [locality-or-balance](locality-or-balance.md): two designs, both built and measured.
- [balancing-by-measurement](balancing-by-measurement.md): moving shards by what they were seen to cost.
- [huddles](huddles.md): why a small run that waits for packets is moved onto one node.
- [processions](processions.md): putting a ring's neighbours on one node, and huddling on small clusters.
- [one-placer](one-placer.md): one cost function in place of those three mechanisms.
- [light-beside-heavy](light-beside-heavy.md): keeping a run that waits for packets from also waiting for cores.
- [one-priced-plan](one-priced-plan.md): choosing the machines before a run, and one price and budget for every reason to move.
- [the-better-half](the-better-half.md): objects on fewer machines while the rest borrow tasks, which lost on rented machines.

## The cluster
- [transport](transport.md): connections that may lose packets, but say so.
- [grid-of-neighbours](grid-of-neighbours.md): few connections for each node of a large cluster.
- [round-a-stalled-connection](round-a-stalled-connection.md): what the long hops were, and copies of frames, judges' warnings and fresh dials.
- [when-half-the-nodes-only-borrow](when-half-the-nodes-only-borrow.md): the index's tree past corners without shards, and loans that are overdue.
- [seats-and-fences](seats-and-fences.md): Raft on disks that may come back old or empty.
- [disks-that-fail](disks-that-fail.md): full disks, torn and flipped files, and a sweep of every write.
- [suspicions-about-data](suspicions-about-data.md): what a review suspected of the store, and why each was dismissed or left.
- [recovering-a-lost-group](recovering-a-lost-group.md): results that outlive the control group, and fencing off the old one.
- [a-seat-that-logged-nothing](a-seat-that-logged-nothing.md): two faults of Ratis that an audit led to.
- [nodes-that-half-work](nodes-that-half-work.md): seven defects seen on real processes, and why a node cuts itself off or restarts.
- [leaning-on-ratis](leaning-on-ratis.md): what still depends on Ratis's internals, and what pins it.
- [build-identity](build-identity.md): keeping different builds out of one run.
- [draining](draining.md): when a node can safely be stopped.
- [deleting-runs](deleting-runs.md): tombstones that are exact and do not grow, and a retention rule that trusts no date.
- [roles](roles.md): who may send what, and why revocations and the log of changes stay out of the ledger.
- [tainted-results](tainted-results.md): why the gate withholds only what a replay has influenced, why that is safe, and the finer gates that were not built.
- [shelving-a-commit](shelving-a-commit.md): why a run computes a checkpoint again at once, and keeps the old one to return to.
- [outages](outages.md): why three voters stay three, how a majority goes on without a dead voter, and when slow voters are replaced.
- [indexes-exchange-news](indexes-exchange-news.md): how indexes, entries, outlines and joins stopped growing with the runs that are kept.
- [restores-and-fences](restores-and-fences.md): why a recovery must fence the old group, suspends deletions, and takes holds and cancels from the witness.
- [review-of-restores-and-fences](review-of-restores-and-fences.md): five gaps that an independent review found in those guards, and what held.
- [workers-certificates](workers-certificates.md): six ways round a role for workers, and what a worker's key can still do.
- [a-workers-word](a-workers-word.md): how a server knows that no worker has handled a routed frame, without signing it.
- [signed-holds](signed-holds.md): why the leader signs the witness's holds and cancels, and how an earlier witness is still believed.
- [the-known-losses](the-known-losses.md): each way to lose saved data that the manual had admitted, and what became of it.
- [clients-remember](clients-remember.md): how a client notices that a whole cluster has gone back, and how a recovery tells it to go on.
- [founding-permit](founding-permit.md): why `--found` counts for an hour.
- [an-archive](an-archive.md): why clients archive, which library speaks S3, and how the archive witnesses a cluster's history.
- [confirmed-writes-to-s3](confirmed-writes-to-s3.md): when an object counts as written, and what Amazon's SDK costs.
- [checksums-of-input](checksums-of-input.md): where a `SHA256SUMS` is checked, and why `verify` does not refuse by it.
- [run-queue](run-queue.md): admitting runs whose needs nobody knows, and telling a greedy run from one that was crowded out.
- [one-decision-that-a-run-does-not-fit](one-decision-that-a-run-does-not-fit.md): the table that alone fails a run for memory, and what each row costs.
- [one-rule-for-exceptions](one-rule-for-exceptions.md): which errors fail a run, which are tried again, and why a host is replaced whole.
- [caches-give-way](caches-give-way.md): how tapes and remembered replies are bounded in the heap, and dropped before a run can fail.
- [memory-guard](memory-guard.md): failing the greedy run, and not its neighbour.
- [local-cluster](local-cluster.md): node processes that start quickly, and die with their owner.

## Watching a run
- [status-on-demand](status-on-demand.md): finding the busiest objects without timing each request.
- [dashboard-as-a-client](dashboard-as-a-client.md): why no node serves a web page.

## Speed and scale
- [earlier-figures](earlier-figures.md): the measurements of earlier builds, with their plots.
- [taking-turns](taking-turns.md): shards that share a worker for a slice, where a small program starts, and what short rounds still cost.
- [baseline](baseline.md): the first commit that did the main job, against which later ones are measured.
- [data-path-speed](data-path-speed.md): what a request costs, and each attempt to lower it.
- [million-profile](million-profile.md): what a request costs among a million objects, what the run waits for, and the next bottlenecks.
- [runs-and-sorting](runs-and-sorting.md): runs of flat requests, a merge that sorts, and queues that are packed and stored once.
- [one-log-for-each-pair](one-log-for-each-pair.md): batches that are written once and read in place, a merge that sorts an index, and why `flood` is still not at half.
- [one-write-a-round](one-write-a-round.md): epochs without probes, values along the grid, paced uploads, and why a period still costs 700 KB.
- [sharing-writes](sharing-writes.md): how long a packet may wait for others, and what a node's writes are for.
- [the-other-programs](the-other-programs.md): why `stencil`, `fanout` and `tally` were slow.
- [small-machines](small-machines.md): where a period's time goes on one-core VMs.
- [working-through-a-stall](working-through-a-stall.md): tasks, and how nodes work ahead while a fault holds up the rest.
- [earlier-phases-first](earlier-phases-first.md): why equal shares left cores idle, and nodes that come back.
- [a-thousand-processes](a-thousand-processes.md): a thousand nodes on one machine.
- [what-a-turn-costs](what-a-turn-costs.md): the order of turns, the JIT's and the collector's options, and the small programs' times.
- [a-task-is-one-object](a-task-is-one-object.md): tasks without cells, and which of their words checkpoints store.
- [lending-tasks](lending-tasks.md): balancing a run by lending its tasks, instead of moving its shards.
- [six-hundred-machines](six-hundred-machines.md): each attempt at `night` on 600 VMs.
- [night-on-a-small-fleet](night-on-a-small-fleet.md): a ninth of `night` on 64 rented machines, with faults and sick machines.
- [night-at-full-size](night-at-full-size.md): `night` on 499 rented machines, and `million` on 64 of eight cores.
- [night-with-fewer-waits](night-with-fewer-waits.md): `night` after 0.3.0 on 128 and 499 machines, and what each change gained alone.
- [outages-on-112-machines](outages-on-112-machines.md): a split in half, a power cut and the standard faults, with taints and shelved commits.
- [stolen-time](stolen-time.md): why `night` had got slower, what it waits for on 499 rented machines, and which of them a run leaves out.
- [one-speed](one-speed.md): which measures of a machine predict its lateness, and the one figure that runs now get.
- [quicker-alarms](quicker-alarms.md): why the last verdict of a spell of sick machines came late, and what shortens it.
- [where-the-time-goes](where-the-time-goes.md): the tables of long tails, of what the cores did, and of why the last machines were last.
- [losses-among-hundreds](losses-among-hundreds.md): what losses and sick machines cost on 499 machines, what was changed, and when a move repays.
- [a-starved-coordinator](a-starved-coordinator.md): where faults and sick machines put 70 s on 499 machines, and what a coordinator among hundreds now gathers or leaves undone.
- [a-new-leader-among-hundreds](a-new-leader-among-hundreds.md): what a leader's death and a cut cost on 499 machines, and where a new leader's core went.
- [a-cold-leader](a-cold-leader.md): split votes, a cache of the leader's classes, and how a large cluster regathers after a power cut.
- [a-leader-under-overload](a-leader-under-overload.md): what waits for the leader, how a crowd joins, and two stalls staged with real processes.
- [each-wait-of-a-night](each-wait-of-a-night.md): every wait of over 2 s in one run on 499 machines, and what a new leader now inherits.
- [one-scale-for-the-cluster](one-scale-for-the-cluster.md): one decision, in the ledger, of whether a cluster follows the rules for hundreds of nodes.
- [what-a-hop-waits-for](what-a-hop-waits-for.md): the stages of a slow hop, and each remedy for the main job's loop, timed alone on 64 VMs.
- [the-slowest-machine](the-slowest-machine.md): lending between neighbours, sparing slow machines, and lost segments.
- [compiling-before-the-run](compiling-before-the-run.md): why the warm-up's code did not last, and what makes it.
- [warming-by-rounds](warming-by-rounds.md): what the warm-up left cold, and why it no longer ends by the clock.
- [night-on-600](night-on-600.md): the main job at its full size, and what its path waits for there.
- [million-on-64](million-on-64.md): a million policies on separate machines.
- [what-million-waits-for](what-million-waits-for.md): checkpoints and claims that crowded the links, and where bytes now go.
- [slow-motion](slow-motion.md): 600 one-core machines, emulated on one by slowing their clocks.
- [slow-is-not-dead](slow-is-not-dead.md): why healthy nodes lost their shards on 600 VMs, and what the leader was spared.
- [tracing-the-critical-path](tracing-the-critical-path.md): how each result comes to know what it waited for, and what that costs.
- [a-results-way-out](a-results-way-out.md): the trace goes on to the client, and what results waited for after they were published.
- [judged-by-neighbours](judged-by-neighbours.md): one verdict within about a second, with no heartbeats to the leader.
- [before-and-after-a-run](before-and-after-a-run.md): a time for each stage from the launch to the first result, and from the last result to the exit.
- [a-quick-start](a-quick-start.md): the client's steps side by side, and nodes that warm themselves up.
- [the-start-among-hundreds](the-start-among-hundreds.md): sick relays of the plan, kernels in idle time, and what the last three seconds go on.
- [plan-for-speed](plan-for-speed.md): the steps towards the next three designs, who owns which files, and what would make us stop.
- [queues-in-blocks](queues-in-blocks.md): a data path of reused pages and tables of numbers, with a budget for each stage.
- [stubs-as-cursors](stubs-as-cursors.md): the sending side as it was built, what each change gained, and where the time goes now.
- [fewer-batches](fewer-batches.md): fewer shards for a shuffle, and credit that travels in company.
- [wide-merges](wide-merges.md): why a merge of 12,000 senders was five times as dear, and the sort that uses all of a node's cores.
- [running-ahead](running-ahead.md): assessments that waited a period in memory and in checkpoints, and what the model and the runtime each did about it.
- [lone-marks](lone-marks.md): marks without blocks, and why an idle object still costs several times its target.
- [the-bytes-of-million](the-bytes-of-million.md): what each machine sends for a result, why hops are slow, and what the other remedies are worth.
- [quiet-senders](quiet-senders.md): one channel for all of a sender's marks to a shard, and merges that keep quiet senders in an array.
- [shallow-troughs](shallow-troughs.md): a rule for when books checkpoint that gained nothing at full size, and what a checkpoint holds.
- [a-million-at-the-start](a-million-at-the-start.md): the client's link and cores, an idle object's bytes, and warming up local clusters.
- [network-jit-and-heap](network-jit-and-heap.md): what TLS, fewer writes, the JIT's thresholds and the young generation's size gain or cost.
- [the-whole-process](the-whole-process.md): every thread of `flood` and `million-short`, what their clocks wait for, and the remedies for pauses and cold code.
- [packing-columns-in-pairs](packing-columns-in-pairs.md): half the time to pack a request, and why batches within a machine are packed too.
- [inboxes-in-blocks](inboxes-in-blocks.md): why the receiving ends stayed objects, and what unpacking on arrival cost in memory.
- [staggered-checkpoints](staggered-checkpoints.md): senders first, so that queues need not be stored; and why tasks' arguments must be.
- [sick-machines-in-the-harnesses](sick-machines-in-the-harnesses.md): one definition of very slow machines, how a process is slowed, and what they cost before any remedy.
- [spilling-the-logs](spilling-the-logs.md): logs that outgrew the heap and why they were removed, what else their limit had bounded, and how often checkpoints come.
- [copies-of-a-shard](copies-of-a-shard.md): splitting a hot sender, a live standby, and replaying a stretch to check it.
- [seams-of-the-data-path](seams-of-the-data-path.md): the interfaces between the parts of those designs.

## Testing
- [tests-side-by-side](tests-side-by-side.md): how all the tests run at once without slowing those that have deadlines.
- [clients](clients.md): why the Python and Java clients hand command lines to a process that stays.
- [a-release](a-release.md): the tarball, the one place for the version, and how a new project finds its jars.
- [simulated-schedules](simulated-schedules.md): the seeded simulator, and the bugs that it found.
- [whole-nodes-simulated](whole-nodes-simulated.md): the cluster's own protocols in the simulator, and what that found.
- [ten-thousand-schedules](ten-thousand-schedules.md): a long search on whole nodes, with wider faults than the usual ones.
- [restored-checks](restored-checks.md): the checks of the promises that had become weaker, three faults of the checker, and the promises that it lacked.
- [restored-tests](restored-tests.md): the tests that were loosened up to 0.2.0, and how each was restored.
- [tests-as-strict-as-they-were](tests-as-strict-as-they-were.md): the tests that were loosened after 0.2.0, the bugs that left the list, and a verdict on each.
- [weak-tests](weak-tests.md): the fault tests that were loosened or may fail by chance, and the state of each.
- [unexplained-events](unexplained-events.md): thirteen events with no known cause, and what a second look found.
- [contradictions-in-the-manual](contradictions-in-the-manual.md): eleven places where two pages disagreed, and which promise was kept.
- [leads-on-answers-and-hangs](leads-on-answers-and-hangs.md): what became of the things that a review had only suspected.
- [what-earns-its-place](what-earns-its-place.md): which doubtful mechanisms could show their worth when they were switched off.
- [the-price-of-a-loop](the-price-of-a-loop.md): why some schedules of a long method were stuck, and three wrong remedies.
- [vectors-without-a-width](vectors-without-a-width.md): why programs write one lane in plain Java, and never see the Vector API.
- [finding-loops](finding-loops.md): how the first plain sums got into vectors with the same bits.
- [a-node-of-many-cores](a-node-of-many-cores.md): why one node kept only half of its 32 cores busy.
- [the-floor-of-a-sample](the-floor-of-a-sample.md): how a sample of the main job came to take less than the best C, and what new trial loops showed.
- [a-loop-compiler](a-loop-compiler.md): why loops are compiled to machine code in scalar and vector stages, and what each step gained.
- [kernels-that-do-not-pay](kernels-that-do-not-pay.md): how kernels count the work that they waste, and where 34 ordinary models stand against stock Java.
- [more-kinds-of-loops](more-kinds-of-loops.md): lists, objects, tangents and narrow lanes in kernels, and what still keeps loops and collections from their targets.
- [faults-on-real-processes](faults-on-real-processes.md): the harness that times a run and breaks its nodes.
- [review-of-wrong-answers](review-of-wrong-answers.md): what an independent review tried against the fixes of wrong answers and losses, and its verdict on the changed tests.
- [review-of-collections-and-wasted-work](review-of-collections-and-wasted-work.md): what an independent review tried against parallel collections, against kernels that count their waste, and against remembered tasks.
- [review-of-reuse](review-of-reuse.md): how an independent review tried to get a stale answer from skipped objects and large tasks, and what it did not reach.
- [review-of-new-loops-and-keys](review-of-new-loops-and-keys.md): what an independent review tried as a new user, and against the new loops, keyed totals, batches and seals; and why keys that share a hash go to a map.
- [review-of-marks-queue-and-outages](review-of-marks-queue-and-outages.md): what an independent review tried against shared marks, suspended runs and outages, and its three fixes.
- [review-of-values-tables-and-s3](review-of-values-tables-and-s3.md): what an independent review tried against sent values, CSV, checksums, S3 and `oasis`, and its verdict on the changed tests.
- [exceeding-the-roles](exceeding-the-roles.md): what an independent review got each role to do.
- [review-of-upgrades-and-shared-tasks](review-of-upgrades-and-shared-tasks.md): what an independent review staged, and its verdict on the changed tests.
- [settling-the-contradictions](settling-the-contradictions.md): where the brief, the manual and the list of promises disagreed, and which gave way.
- [the-builds-that-were-timed](the-builds-that-were-timed.md): the commit behind each of the manual's figures.
- [auditing-the-promises](auditing-the-promises.md): the independent audit's design, and its review of changed tests.
- [one-harness](one-harness.md): three checkers of the promises become one, and where each fault and check went.
- [promises-at-1aa4a72](promises-at-1aa4a72.md): a verdict for each promise, from a record of real clients and failing nodes.
- [promises-at-91697b2](promises-at-91697b2.md): the same check after the fixes.
- [promises-at-5b89789](promises-at-5b89789.md): a wider check, with damaged files, lost state and 56 nodes.
- [promises-at-b16509cf](promises-at-b16509cf.md): the same check after the fixes of memory, replays and elections.
- [promises-at-1293f960](promises-at-1293f960.md): the same, with the main job on 64 nodes that all stop and come back slowly.
- [promises-at-8e634fe2](promises-at-8e634fe2.md): the same after the lease and the wait for replays, with quick restarts and frequent kills.
- [promises-at-9815d2ec](promises-at-9815d2ec.md): the same, with new combinations of faults, and the known issues staged on real processes.
- [the-reviews-scripts](the-reviews-scripts.md): what the scripts of the 124 bugs say after the last fixes.
- [promises-at-e9113150](promises-at-e9113150.md): the same after the last fixes.
- [promises-at-6548448e](promises-at-6548448e.md): the same after the voters' copies, the queue and format 4, and how the checker had gone soft.
- [promises-at-a83363f7](promises-at-a83363f7.md): the same after chunks, workers and zones, and a stack trace from a client that gives up.
- [promises-at-afab6ecf](promises-at-afab6ecf.md): the same after twins, deletion and the archive, with the recoveries and two upgrades.
- [promises-at-517e65fb](promises-at-517e65fb.md): the same after rolling upgrades, roles and shared tasks, with five assumptions of the newest code tried.
- [promises-at-9ef4ce10](promises-at-9ef4ce10.md): the promises after the fixes to foundings and half-done tasks, with leads.
- [promises-at-2d2cd0aa](promises-at-2d2cd0aa.md): the promises after the fixes to notes of progress and to submitters, with two leads.
- [promises-at-44bda499](promises-at-44bda499.md): the same before and after the fixes to restores and to changes of the voters, with three leads.
- [promises-at-686d5ade](promises-at-686d5ade.md): the same for the fence, clients' memory, collections and reuse, with three breaches.
- [promises-at-bcdf5a2b](promises-at-bcdf5a2b.md): the same for the scheduler, outages, skipping and handovers, with a second reading of the changed tests.
- [promises-at-beb47b63](promises-at-beb47b63.md): the same for packs, two processes, input in S3 and shares, with a recomputed run that left results missing.
- [promises-at-462ab015](promises-at-462ab015.md): the same for voters that stall together, blobs that are stored again and upgrades, with no breach.
- [newcomer-trial](newcomer-trial.md): what someone met who followed only the docs.
- [stored-formats](stored-formats.md): numbered fields for stored records, and how older data folders are imported.
- [rolling-upgrades](rolling-upgrades.md): a version for the protocol, runs pinned to a build, and how one starts again on another.
- [figures-that-left-the-manual](figures-that-left-the-manual.md): the peers' first timings, and early runs on rented machines.
- [a-first-reading](a-first-reading.md): what tripped a reader who followed a request and a recovery from the overview alone.
- [renames](renames.md): the classes that took the field's words, with their old names.
- [one-word-for-each-thing](one-word-for-each-thing.md): the control group's terms, and the renames that gave them to the code.
- [tests-that-decide](tests-that-decide.md): what became of the tests that passed either way, and of those that had been loosened.
- [the-shape-of-the-manual](the-shape-of-the-manual.md): the README's first screen, an order of reading, and what a reading against the code found.
- [what-0.3.0-added](what-0.3.0-added.md): the lines that each module gained and lost since 0.2.0, and what is left to delete.
- [leads-after-0.3.0](leads-after-0.3.0.md): what the testers of those fixes saw once or only read, and the tests that became looser.

## Bugs
Each bug has a page in [a folder of its own](bugs/README.md).
- [costs-of-the-fixes](costs-of-the-fixes.md): what the fixes up to 0.1.0 cost in speed and availability, and each change of format or protocol.
