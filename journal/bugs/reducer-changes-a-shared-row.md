# A reducer that returned its second argument spoiled a shared row

**Found by.** A tester of the collections.

**How it showed.** A reducer added curves in place, and returned its second argument if the first was empty. The curves were rows of a broadcast. A plain loop gave 17,143, and `reduce` and `reduceByKey` 5,704,284,621.

**Cause.** Only the first element of a task or key was copied. Where that was empty, the table's own array became the total, and was changed.

**Fix.** `Reductions.next` copies the total whenever it has any part in common with the element, so also if the reducer has put an element's array into a record or a map. No bracket moves.

**Test.** `RandomPipelinesTest` draws both kinds of reducer, and `DatasetChanges.MergesMapsOfOneArray` has a large total.

**Cost.** None for numbers and flat records. [The design](../changes-to-shared-values.md) has the times for others.
