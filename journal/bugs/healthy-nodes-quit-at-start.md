# Healthy nodes exited because a stranger had a founder's address

**Found by.** An independent review.

**How it showed.** A retired founder's address passed to another cluster. After a power cut, each remaining node exited with code
2 as soon as it started, so systemd left it down.

**Cause.** A starting node took one objection, and no admission, for proof that its own folder was wrong. Founders that were only
not up yet counted for nothing.

**Fix.** A node whose data folder has ever joined logs the objection and waits. A new node, or a client, takes itself to be turned
away only if most of those that it asks object. A node that has joined before, and can't resolve or bind its address, exits with
1, so that its supervisor tries again.

**Test.** `FindingTheClusterTest.aNodeThatHasBelongedIsNotStoppedForGoodByWhatItMeetsAtItsStart`, and `ConnectivityCheckTest`.

**Cost.** A new node with the wrong folder waits, and does not exit, while most founders are down.
