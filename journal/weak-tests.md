# Fault tests that were weaker than they looked

At `1aa4a72` an independent review listed the tests that had been loosened after a failure, what the generators left out, and the tests that may fail by chance. This is the state of each.

## Loosened
| test | now |
| --- | --- |
| `RandomFaults`, a disk from when its node voted alone | [Restored](bugs/lone-founder-rolled-back-simulated.md). |
| `RandomFaults`, a spoilt disk beside an empty log | It had been restored already. |
| `LocalRecovery` | It judges every move of a recovery again. Any earlier long cut or suspicion still excused a machine, and now only one in the last 10 s does (`LocalRecoveryTest`). 5,400 fresh schedules passed with that. **Left:** an entry that only sets a node aside looks like any other placement, and is not judged. |
| `HealthTest`, elections under overload, and the deleted case of `RatisReplicaTest` | Those two assertions still pass whenever the voters are overloaded. What they excuse is [an open bug](bugs/overload-keeps-restarting-seats.md), with a test of its own. |
| `TasksTest` | Its scripts run with shortcuts too. Two cases then fail on time, which is [an open bug](bugs/move-drops-work-done-ahead.md). |
| `Script`, which takes no shortcuts | Left. Random schedules take them, and so do the scripts of gathering, turns and tasks. |
| `LongMethodTest` and the watchdog | Left. The watchdog can't see a long loop advance, so about one schedule of `fanout` in 300 with [wider faults](ten-thousand-schedules.md) fails though it would end. docs/testing.md no longer claims that the message says so. |
| `RareSchedulesTest`, further seeds | Left. Every schedule is still held to every promise. |
| `TraceTest`, `RebalancerTest` and `StewardTest` | Left. They are about time, or about a mechanism that has gone. |
| `OutOfMemoryTest.itWaitsForNodesThatAreOnlyDown` | The case that it missed is [fixed, and has tests](bugs/outage-of-other-nodes-fails-the-run.md). |
| The standard cut on VMs | Left, and not run. |

## Left out by the generators
| what | now |
| --- | --- |
| Faults from time 0, spoilt disks in a group of two, cuts that stay, removals, machines that never return | `GroupSchedulesTest` draws them, with no program running. With programs, they have only been in [one long search](ten-thousand-schedules.md). |
| Destroyed checkpoints on whole nodes, several runs, cancels, slow logs, flapping, long pauses | Only that search. |
| Delays over 100 ms | `SteadyDelayTest`, and that search. |
| A restart from the beginning | The checker excuses it only after 180 s, which was 25. Whole nodes still have no such checker. |
| The limit on an entry | `ModelReplica` has it. |
| Paging, eager workers and eager interims together | Left. The review's 9,267 schedules held. |
| Memory, threads, disks that fill or rot, faults of the client | `Mishaps` ends the heap or the stack in a slice. The rest is tested only on real nodes. |
| The audit waits until the cluster is whole | It still does. [The checker](../testing/promises/README.md) has overlapping faults. |

## Off by default
All still are: `StandardFaultsTest` on 600 nodes, the thrashing case of `MemoryGuardTest`, the frozen file system of `HungDiskTest`, the whole of `SweepTest`, and those that need a browser, mounts or PiWind. None was run for this list.

## Failing by chance
A simulated test is exact at one commit, but any change of timing deals its schedule anew.

| test | now |
| --- | --- |
| `StandardFaultsTest`, the pipelined job | [It passes for 11 of 24 seeds](bugs/shards-settle-slowly-after-a-fault.md). |
| `StandardFaultsTest`, the packets of health | Left. Its seed has 9.6 a second, and the limit is 10. |
| `HealthTest`, a quarter of the links | [One cause is fixed](bugs/a-fault-gathers-the-run.md). |
| `HealthTest`, a node that has lost its judges | [Fixed](bugs/node-cut-from-its-judges-is-suspected.md). |
| The counts of rare faults | [Two are now met by aimed faults](bugs/rare-count-depends-on-one-deal.md). The others are left. |
| `OutageTest` | Three cases failed in their setup, when no checkpoint happened to be apart from the voters. They now wait for a commit that has one. |
| `LongMethodTest.soDoesAWholeNode`, `OldBugsTest`, `PlantedBugsTest` | Left. |
| The audit with seed 517004 | [A likely cause is known](bugs/gathered-ring-is-spread-again.md), and open. |
| `SweepTest` | It tries three times to reach a step, and counts apart those that it did not reach. A power cut while founding is [fixed](bugs/power-cut-while-founding.md). |
| The sleeps of `MembershipTest` and `RoutingTest`, the limits on real time of `RebalancerTest`, `HungDiskTest` and `InProcessCluster`, `MemoryGuardTest`'s greedy run, and `FreePorts` between two builds | Left. They depend on the machine, by reading. |

**A count of connections.** `HealthTest.aConnectionThatIsResetIsOpenedAgainFromOneEnd` allows 22, and nearly every seed has just that many: 14 neighbours, and both ends dial each of four judges' lanes. Of 40 seeds, two had a 23rd because the victim held part of the submission, and so had a client's connection, which the reset does not break.
The test now counts only connections with nodes. Two others had a second bulk connection to one neighbour. By reading, that is a datagram, which does not wait for the other end to dial. That is left, since an accusation must not wait.

## On a busy machine
We slowed syncs, paused JVMs and confined them to one core, to find what fails the tests that use real nodes. Most figures are of single runs on a shared machine.

| test | cause |
| --- | --- |
| `HungBlobSyncsTest`, no leader | Probably [slow votes](bugs/slow-syncs-elect-nobody.md), which give the same message, and are fixed. |
| `SweepTest`, virtual threads | [That guess](roles.md#syncs-of-the-log) is not borne out. With 50 ms for a sync, the 1,100 cancels took 11 s on virtual threads and 16 s on platform threads. Other offloaded work waited at most 24 and 80 ms, and no leader changed. Raft's calls used no virtual thread. This was one cluster in a JVM, where the test has eight. |
| `SweepTest`, slow cancels | [A queue at the log of changes](bugs/one-change-leaves-for-each-sync.md) is fixed. The rest is a lack of CPU. Eight trials that come to a snapshot used 294 s of it between them, with no hot spot. On the 1.1 cores that they got, each took over three of its four minutes. `isRepeat` does not know the log of changes, so its thousands of calls are each a step, and crowd the sample: four of ten trials in the run that failed, and still. That is left, since a smaller share would also hide the next row's failure. |
| `SweepTest`, all nodes refusing connections when a cancel gave up | Unknown. In over 25 power cuts during the cancels, most on one core and some with slow syncs, the nodes listened again in about 5 s or less. Six more, with eight clusters on about one core, were survived too. |
| `NeglectedReplicaTest`, slow syncs | With 120 or 200 ms for a sync it found no first leader. It passes with both since slow votes were fixed. |
| `NeglectedReplicaTest`, pauses | The test was wrong, and failed three times of three when its JVM was stopped for 1.5 s in every 2. It looked for the leader twice, and took it to be still there. It also threw if a replica was starting again with longer timeouts. It now waits through both, and offers another replica if a term ends before the sender has been killed. It then passed four times of four, with the same limits. Both cases still fail if `CheckQuorum` ignores neglected replicas. |
| `NeglectedReplicaTest`, a large heap | **Left.** Its idle case failed under Maven, which sets no limit on the heap. The former test and runtime failed alike with 30 GiB, twice of two, and the present ones pass with 3 GiB. By reading, a large heap lengthens Ratis's timeouts, so the leader steps down before Ratis has made the replica a voter, which the case takes for granted. `scripts/test` limits the heap. |
| `RollingUpgradeTest` | Unknown. It was waiting for the job's end after the last upgrade. Only the first build keeps the job's code from the compiler, so that is no explanation. It passed four times of four on three overloaded cores, in 88 to 226 s of its 400. When its time is up, it now prints the run's status and the nodes' logs, which tell a slow job from a hang. |
| `RunsTest`, `OverwrittenFolderTest`, `FinancialModuleTest` | Not reproduced, nor tried. The first two found clusters, so slow votes could have held them up. |
| The real clock | `RebalancerTest` does not use it. The sleeps and limits of the others are left. |

## Other seeds
`StandardFaultsTest` gave these for the seeds 1 to 6.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Packets of health a second, of 10 allowed | 9.0 | 8.9 | 8.2 | 8.4 | 8.8 | 8.2 |
| The pipelined job's seconds for a fault, of 2.5 allowed | 2.17 | 1.71 | 1.81 | 2.09 | 2.82 | 2.02 |
| It lasted for six faults | yes | yes | no | no | yes | no |
| Its seconds for a fault with 1,100 periods | 2.41 | 1.78 | 2.05 | 1.61 | 3.01 | 1.75 |

The job's 800 periods take 44 to 52 s at its best pace, and six faults need 60 s. So it passes only if they cost enough to fill the gap, and yet under 2.5 s each.
With 1,100 periods every seed had six faults. That was not kept, since it is not plainly as strict: the first six faults of seed 1 then cost 2.82 s, and later ones lowered the mean.

`HealthTest`'s two verdicts on a tenth, its count of connections and its node without judges pass for the seeds 2 to 7. The slowest verdict took 1.25 s. That is too few seeds to rule out a failure in one of forty.

## A spare that was killed too soon
Two cases of `MembershipTest` kill a spare while its replica is being filled. They slept 900 ms after its folder had appeared, and its answer to the offer is delayed by 700 ms, which left 200 ms to open the replica.
In a full run on a busy machine both offers failed with `the connection was closed`, so no change had begun, and no leader had to step down. One case failed, and the other passed without testing anything. A sleep of 600 ms gives the same failure.

They now kill the spare once its replica has heard of the leader's term. Their assertions and limits are the same, and with the wait after a forfeit taken out of `VoterReconfigurer`, the case for that wait fails.
