# A leader whose syncs hung kept its office

**Found by** an independent review.

**How it showed.** Every `fsync` of the leader hung. Nothing committed, and `status` showed three sound nodes.

**Cause.** The watchdog timed only a write of its own, which got through. Ratis sends heartbeats whatever its disk does.

**Fix.** Each probe of a voter's disk now first waits for a turn of the control thread, and until the seats have synced what their logs held
then, and applied what is committed of it (`ControlLoop.caughtUp`). So a hang of any of those cuts the node off after 5 s, as a hung probe does, and the
others elect a leader. A hang of only the syncs of blobs has [its own entry](hung-blob-syncs-go-unseen.md).

**Test.** `HungSyncsTest`.

**Cost.** A voter whose sync or control thread takes over 5 s is out of the cluster until it is done. Its patience then doubles, up to a minute.
