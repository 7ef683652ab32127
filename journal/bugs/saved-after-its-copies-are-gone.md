# A result was recorded as saved after its copies had been destroyed

**Found by.** An independent review.

**How it showed.** A result was stored while three of five voters were down. Its holders came back with empty disks, the voters
returned, and the run finished with a result that no disk held.

**Cause.** A shard offered the holders of its first `Put` for as long as there was no leader, and the leader recorded them unseen.
The shard then dropped the last copy, which was in its memory.

**Fix.** Just before it proposes an entry that names a result, an outcome or a submission, the leader asks the holders
(`Custody`). Each looks for its file, and reads it back unless this process has done so in the last 10 s. The entry is proposed
once a quorum of distinct machines has answered, as the processes that the roster still has. Otherwise whoever has the bytes
stores them again: the shard, the coordinator or the client. If all that took over two seconds, the holders are asked once more
before the shard may drop its bytes.
What is left: copies can be destroyed between the answer and the commit. A result is then stored again by its shard, unless that
is lost too; an outcome or a program is as lost as if its disks had gone just after the commit.

**Test.** `CustodyTest.whatIsGoneBeforeItIsNamedIsStoredAgain` takes away the first three copies of a plan, a result and an
outcome in the simulator of whole nodes. All three fail without the fix. Two more cases of it send a submission again: one that the ledger has
stays accepted though its blobs have gone, and one that is still being looked into is proposed once. Each failed with its guard in `RunDesk` taken out.

**Cost.** One more round trip from the leader to the holders for each batch of results, each outcome and each submission. It was
not measured. New messages between nodes, and from the leader to a client.

**Checked again.** A result now goes to so many disks that its shard's own node has a copy, and the first reproduction gave up on seeing that. With that
copy's file deleted instead, and the other three holders wiped as before, seven real nodes stored the result again before they saved it (one run).
