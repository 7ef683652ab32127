# An overload that delayed answers by over 12 s evicted healthy nodes

**Found by** a change of timing, which made `HealthTest.anOverloadEvictsNobodyFromAClusterThatHasGrownTwentyfold` fail. Its scene failed with 3 of seeds 1 to 24.

**How it showed.** In the overload's last seconds a node was suspected after 12 to 14 s, while dozens of others were answering just as late.

**Cause.** The leader waits eight times as long as a roll call takes, and gives up a roll call after 1.5 s. So it could not see that answers took longer.

**Fix.** While roll calls are being given up, it waits twice as long as any live node has taken to answer during the last four, up to a minute. Nodes that are dead give no late answers, so the loss of many is found as soon as before.

**Test.** That one, unchanged.

**Cost.** A node that dies during such an overload is suspected later, unless its machine refuses connections.
