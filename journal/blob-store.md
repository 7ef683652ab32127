# The blob store

**Problem.** Checkpoints, inputs and results need three copies, and a paused or dead holder must cost about a second rather
than a timeout. Nothing that was confirmed may be collected. These choices rest on reasoning and on the tests in
`idem.cluster.store`; none was chosen by a benchmark.

**Majority of what?** Counting live machines would let a node that is cut off confirm one copy on its own disk. The count is
of all machines with a disk that is not retired (`aNodeThatIsCutOffConfirmsNothing`).

**Slow holders.** A fixed timeout for each upload turns an overloaded cluster into a more overloaded one. An upload is
replaced when its disk has answered *nothing* for 0.7 s (more for a large blob), patience doubles each time, and the old
upload still counts if it finishes. That disk then goes last for 5 s, so a pause is paid for once and not by every blob.

**The same content in two epochs.** One file with a "latest epoch" mark needs the mark to be durable before the put is
confirmed, and races with deletion. A file for each (content, run, epoch) needs neither, and costs a second write only for
content that the engine chose to put again.

**Gone.** A blob is gone when every holder has said so or is retired, *and* the control group knows of no other holder.
Requests name the disk that they mean, so a wiped node at the old address can't speak for the old disk. Repair keeps
unreachable holders on the record, since theirs may yet be the last copies.

**Collection.** A blob is stored before the control state names it, so "unnamed" does not mean "unwanted". The leader lists a
disk first and reads the catalogue linearizably afterwards, deletes only copies that are 30 minutes old while no run is
running, and the disk refuses if the copy has been written again since the listing. The price is that a cluster that is
never idle keeps its ended runs' inputs. Checkpoints are deleted [once no shard needs them](what-checkpoints-cost.md), and as soon as their run ends.

**Threads.** Puts and gets are plain blocking loops on virtual threads. File operations run on platform threads, because an
`fsync` would hold a one-core node's only carrier.

**Rot in a checkpoint.** Only lasting blobs were scrubbed at first. A layer's copy that rotted while its node ran stayed bad until
the layer was read, or was written anew after 128 epochs or more. Letting each disk scrub its layers too would only drop the copy:
repair ignores checkpoints, and the shard's owner would still count three. So the owner's node asks each holder to check the
layers in use (`LayerScrubber`), at the same gentle pace, and a layer that fails is treated like one whose holder has died. Its
cost on a large run was not measured.
