# The collections guessed what was shared

**Found by.** A tester of the clients and connectors, against an oracle in plain Java. Three of the five finds came with [the checks for changes](../changes-to-shared-values.md), so the release does not have them.

**Cause.** Each was a place where the checks guessed, instead of following a part by its identity.

| how it showed | the guess | now |
| --- | --- | --- |
| A reducer's new total could not be changed on the night when it happened to equal a shared set. | A total's part was shared if it had a shared one's content. | Each copy is paired with its original (`spi/Copies`). Only an unchanged copy of a shared part is marked. |
| After a `flatMap` of over 64 MiB and a `reduceByKey`, a limit was paid twice: 800,000 for 500,000. | Originals were forgotten every 8 MiB, and with each piece, so 32 MB were enough too. | An original is kept for as long as a total has its copy. Among pieces, every unchanged copy counts as shared, as other rows' parts do. |
| An element's own array could not be changed, since a report read a list that the element also held. Nor could its hundredth, beside a shared one. | All of a list's elements were marked if anything was shared, and one bit stood for all of a row's parts from the 64th on. | The wiring sends exact marks, and a wide row has a bit set. |
| A change to a map was not seen through its unmodifiable view: 10,000 for 7,000. The same went for a `subList`, and for a list that was joined with itself. | Any changeable view was shared, and nothing behind one was. | A view counts as the collection behind it, so one whose collection nobody holds may be changed. A list that one action passes on twice counts as two lists. |
| A `reduceByKey` of 100,000 rows took 87 s, where the release takes 6 s for a million. | Each row's copy included a table of 5,000 rates that it only referred to. | A large part that is watched anyway is not copied. If the reducer makes it a part of its total, that is copied, until it has put one in place of a large part 16 times. |

A second tester then tried that.

| how it showed | now |
| --- | --- |
| A table was still copied for each row if a `flatMap` had made it, if it was in the row's own short list, or if the reducer took it only in every other call. | A large part whose unchanged copies have taken 64 KiB is watched from then on, up to 16 MiB in a task. A first version kept every list that two rows shared, with which a third tester filled a heap. Short lists and arrays are copied around such a part, but maps are not. |
| Gathering three million arrays in two tasks took quadratic time. | The pairs are gone through only when they have doubled. |
| After a `reduceByKey`, a change to a map was not seen through its view. | Unmodifiable views have pairs too. |
| Nor was it if the reducer made the change: 4 for 400. | **Open,** as [`sent-values-differ-from-java`](sent-values-differ-from-java.md). `59886ad1c` watched such copies in the task. But a mark does not say whether a part is shared within its row, which no reducer may change, or with other rows, which it may. So it missed every change that was made in merging two tasks' totals. |
| An element's own array can't be changed if its list leads to both sides of a join. | **Open,** as `sound-change-is-taken-for-shared`, which also covers the costs below. The message names this cause. Only an analysis of the functions could tell whether the array reaches the join. |

**What we did not take.** A task could run without copies, and be done again with them if the watch then found a change. But its arguments are spoilt by then, and a second task would have to show in the history.

**What it costs.** A reducer that puts a large shared array into a collection in its total, and later changes it, now fails the run with the cause. Plain Java would have changed the shared one.
So does a function that changes a large part after some megabytes of elements have brought it to a reducer unchanged.
A task keeps the originals of its unchanged totals, so those take twice their room.

**What it still does not see.** Each use of a dataset computes it anew, so two sides of a join don't share what a `map` before them made.

**Test.** `WhatIsSharedTest`.

Thirteen of its first sixteen cases fail without these changes. The tester's million rows take 12.7 s on the reference, beside the release's 10.0, in one run each on an overloaded machine.
