# A first reading of the architecture

**Problem.** `ARCHITECTURE.md` is meant to lead someone who knows Flink and Raft through the code, but only its authors had used it so.

**Method.** A model that had not seen the project read that page, and then 19 of the 48 classes that it links, along one request and one recovery. It read no other page first.
For about a dozen more it read only the comment and the methods' names. It ran nothing, so "ten minutes" is still an estimate from the page's length.

| what tripped the reader | fix |
| --- | --- |
| **Wrong:** an epoch was "the time between two commits". A change of owners ends one too, and fencing makes no sense without that. | The glossary says so. |
| **Wrong:** the replication check came before the coordinator. `ResultCommitter` proposes first, and the check guards that proposal. | The rows changed places. |
| **Wrong:** successors were named after the accusation. They are named at the judges' warning, which the page left out. | It has the warning. |
| **Wrong:** a replay's repeats were dropped in `BatchReceiver`. That only splits a batch, and `Inbox.take` drops them. | The step names both. |
| **Skipped:** how a suspicion reaches the coordinator, how hosts hear of new owners, how a sender learns what to send again, and why holders "sync that fact". | Each has a clause. |
| Steps named files of up to 500 lines, and no method. | Most name the method to start from. |
| *Turn*, *slice*, *owner*, *commit*, *plan*, *mark*, *successor* and *log* were not explained. Nor were *incarnation* and *judge*, which the code uses throughout. | Each is in the glossary, or is explained where it first comes. |
| *Run*, *policy*, *group* and *view* each meant two things. | The page introduces the main job's three objects, warns of the second *run*, and does without *view* and *serving policy*. |
| A reader from Flink looks for barriers, and for a sink that commits with a checkpoint. | The first section says that there are none. |

**Not fixed.** Classes were [renamed](renames.md), but many variables kept the old words. An `ExecutionState` is a `course`, a `RunView` an `outlook`, a `BatchAssembler` a `dispatch`,
a `ChannelTable` a `post`, a `ContinuationContext` a `strand`, and a `PacketRouter` a `switchboard`. So `parts.dispatch.flush()` does not lead a reader to the class that the page names.
That was the largest obstacle in the code itself. It was left because those files were being changed at the time.
