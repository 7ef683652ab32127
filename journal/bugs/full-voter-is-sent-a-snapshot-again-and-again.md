# A voter with a full disk was sent a snapshot again and again

**Found by** a tester of the core.

**How it showed.** One of three voters restarted on a full disk, beside a ledger of 62 MiB. The leader made it a new replica again and again, and each try took the disk to its last byte, and some of the reserve with it.

**Cause.** The offer of a replica did not say how much room that needs.

**Fix.** It now has the size of the leader's snapshot. A node with less room declines, and the leader logs why, and asks again. The closed replica stays, and can still reopen if the leader is lost.

**Test.** `NoRoomForAReplicaTest`.

**Cost.** One field in a message. The log after the snapshot is not counted, so a disk with just enough room for the snapshot may still fill up.
