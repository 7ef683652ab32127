# A spare that could take no replica held the group up

**Found by** a tester of the promises, in two forms.

**How it showed.** With a spare whose disk had no free byte, a dead voter was neither replaced nor dropped. `remove --lost` gave up, and after a reboot there was no leader.
With three zones, and failing syncs on the only server of one, no restarted voter in another zone got a replica again. One more death then left no leader, with three sound voters of five up.

**Cause.** A voter is dropped only if no node can take its place, and only the zones with the fewest replicas offer such nodes. A live node counted however often it had failed.

**Fix.** `VoterReconfigurer` counts each node's failures in a row. After two, it first does what it would do without that node: another spare, another zone, or a drop.
When nothing else is left it asks the failing nodes again, the least failed first, so one that is mended has its replica at once. A node that is waiting after a forfeit is left out before the zones are compared, too.

**Test.** `UnfitSpareTest`, whose three cases fail without the fix. Both of the tester's scripts exit with 0.

**Cost.** While a zone can take no replica, the others may have three of five. The cluster is not `settled` meanwhile.
