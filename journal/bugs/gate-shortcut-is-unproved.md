# Three rules about one history had no test

**Found by.** An independent review of the journal. None of the three turned out to be a bug.

**The gate's shortcut** (`gate-shortcut-is-unproved`). Homes that were recovered before the gate last opened are not told again what was seen of them, and no test made a value differ across three losses.
`PassedOnValuesTest` now does. All agree with a first loss. Then a home is lost, a relay passes on its old value, and the relay is lost too. The run fails with one history saved. With a plant that tells no earlier home, it saves two.

The first version of that test passed with the plant too, since the relay's replay sent the new value along, and the reader compared that. The rule matters only when the replay passes the future on before it has a value.

**Handovers** (`handover-is-not-replayed`). Random schedules met a step of a handover only by chance. `HandoverTest.aKillAtEachStepLeavesOneHistory` kills the owner, the successor and the leader at each step, with machines that then compute alike and otherwise.
The random schedules are twelve again. A checker of packets after a seal was still not built: `aSealedShardMustNotRunOn` shows that the history checks notice what such a packet does.

**Smaller plans** (`smaller-plan-never-recovered`). On real nodes, every kill had taken a tape with it. `RecoveredSmallerPlanTest` drains nodes so that the tapes and the edited object are apart, and kills the object's node. The run recovers, still skips, and ends with the reference's receipt.
