# With one server stopped, a settled group in three zones did not outlive a zone

**Found by** a tester of the control group, on real processes.

**How it showed.** Five servers were in the zones a, a, b, b and c, and one of b was stopped. The group dropped its replica, stayed at a, a, b and c, and called itself settled. When zone a went down, there was no leader.

**Cause.** A group keeps to one replica in each zone unless its servers allow five. In deciding whether a replica is surplus, `ReplicationPolicy` counted every server on the roster towards those five, though one that is down or draining can't be given a replica.
For the same reason, five voters in a, a, a, b and c stayed so beside a dead server in b.

**Fix.** Such a server counts only while it is one of five voters. So a short silence changes nothing, but once its replica has been dropped, the group goes on to one replica in each zone. It grows to five again when the server is back.

**Test.** `RentedMachinesTest.aGroupThatHasDroppedOneOfFiveServersOutlivesAZone`, which fails without the fix. `ReplicationPolicyTest` has the other layouts.

**Cost.** Stopping one of five such servers and starting it again takes four changes of voters, not two. Meanwhile the group has three voters, not four. Either bears the loss of one, but three bear one stale disk, not two, and a save waits for two copies, not three.
