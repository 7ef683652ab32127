# Placement is restless, and detours are slow

**One of its four parts is fixed, and one is eased.** They cost only time.

**Found by** an independent review, among the limits that the manual stated. All four have now been reproduced, in models or in the simulator.

## Nodes that are set aside in waves: fixed

**How it showed.** Of 600 nodes, forty had broken links that were met ten at a time. After four minutes they were still not all set aside.

**Cause.** The wait before a wave is set aside grows to a minute, and a first term lasted a minute. So the first waves were let back before the last had been judged, and became waves again.

**Fix.** A term includes that wait, and each wave prolongs the terms that are running to as long as a first term (`Quarantine`).

**Test.** `QuarantineTest.nodesThatAreFoundInWavesAreAllSetAsideWithinAMinuteAWave`.

**Cost.** A node whose links have been mended stays without shards for up to two minutes after the last other node was set aside.

## Many broken paths: eased

**How it showed.** A simulated node that had lost half of its links called all others in turn.

| nodes | before | now |
| --- | --- | --- |
| 36 | 3.7 s | 3.7 s |
| 100 | 45 s | 12 s |
| 144 | 132 s | 82 s |

**Cause.** A sweep probed only 64 peers, and much the same ones each time.

**Fix.** It goes on to the next 64 whenever eight more detours have been taken (`Router`, `SearchLimits`). Nothing changes for up to 65 nodes.

**What is left.** Among 144 nodes the caller has all its detours after 12 s, and yet twelve later calls wait 4 to 7 s each. We guessed that the callees' own paths were broken, and had each probe its path back as soon as it saw a detour.
That changed nothing, and was not kept.

**Test.** `ManyDetoursTest`, whose case of 144 nodes is expected to fail.

**Cost.** A node with many detours may probe every peer once in 20 s.

## An overload that keeps shifting: open

When each of 20 nodes is one to four times as slow, anew in each second, the placer makes 203 moves in a minute. It remembers a node's slowness for 1.5 s, since it must relieve one that slows down within 3 s.
To tell the two apart it would need each node's variance. No fix was tried. `RebalancerTest.anOverloadThatKeepsShiftingMovesFewShards` is expected to fail.

## A slow node with one shard: open

A node that has always been ten times slower keeps its only shard, which looks like a heavy shard on a sound node. Only a move on trial could tell, and the shards that are really heavy are the dearest to move.
No fix was tried. `RebalancerTest.soDoesOneThatBeganWithASingleShard` is expected to fail.
