# Taking `Shard` apart

**Problem.** `Shard` had 841 lines and was the most edited class. It ordered nine calls at a commit by hand, listed the parts of its state again for
writing and for reading, and mixed those with the timing of slices, pins and the comparing of replays. The next data path changes all of these at once.

**What it is now.** `Shard` takes the events and hands each to one of these.

| class | job |
| --- | --- |
| `ShardParts` | builds the pieces and wires them to each other |
| `Slices` | runs objects and tasks, and accounts for the thread's time |
| `Checkpointer` | takes checkpoints and interims, and restores from them |
| `ShardImage` | the one list of what a checkpoint holds |
| `Pinner` | tells futures' homes what a checkpoint needs |
| `ReplayCheck` | compares a replay with what came before |

**One list, for two orders.** It seemed at first that one list could not serve, since an image began with the objects and a commit with the links. But with the queues, objects
and tasks as one part, a commit's order is exactly the image's in reverse. The steps before and after an image is written stay spelt out in `Checkpointer.checkpoint`, since they interleave
with flushes of the links, and a hook for each would hide that.

**Not done.** `Shard` still has about 60 public methods, most of one line. They are the host's view of a shard, and should shrink with its readers in `host`.

**Checked** by the simulator's hash of all that happened, which counts each reading of the clock: it is the same before and after for 25 seeds of each of 28 programs.
At first 58 of the 700 differed, all in programs that throw. A checkpoint of an exception holds its whole stack, the engine's frames too, so moving a method changes the image's size.
With the frames of this package left out of both builds' images, none differs.
