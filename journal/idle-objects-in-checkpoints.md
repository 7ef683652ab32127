# Checkpoints repeat what they wrote of idle objects

**Problem.** Every checkpoint walked every object, and hashed every array, even if nothing had touched them. Only the storing was incremental.

## Options

| option | verdict |
| --- | --- |
| [Name a group's image](staggered-checkpoints.md#groups-that-have-not-changed) in the checkpoint that this one builds on | Not built. It needs a version for each group and image, since checkpoints are abandoned or interim, and a way back to the bytes when a layer is lost or compacted away. |
| **Keep the group's chunks, and offer them to each image** | Chosen. An image already decides, chunk by chunk, whether an earlier layer has it. So it makes no difference what became of the image that first had them. |

A `snapshot/Section` is a stretch of an image that names its own classes. It keeps a copy of its small objects' bytes, and only points at large arrays. An `ObjectGroup` is up to 256 objects, and any member's turn marks it.
A group is written as a section once it has been idle from one image to the next, so busy groups keep nothing, and idle ones are read twice.
Each later image repeats the section, and reports the children, futures and tasks that were found in it, which the commit would otherwise collect.

A group is always read if it holds a shared part, a spool or a paged graph, or if its copy would exceed 256 KiB. One busy member has the other 255 read too.

**A bug, caught by reading.** Equal chunks of one image were one object, which pointed at the first array that had those bytes. A section could thus point into a *busy* object's array, and store its later content under the old hash.
Each now keeps its own source. `ImageTest.aSectionIsRepeatedWhateverChangesAroundIt` has that case.

**The main job gains nothing from this.** The plan guessed 100 ns a request at a million objects. But every policy has a turn in every period, and an epoch is longer than a period.
