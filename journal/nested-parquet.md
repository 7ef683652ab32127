# Structs, lists and partitions in Parquet

**Problem.** A nested column was refused, and a column that Spark had moved into a folder's name was missing.

**A member is a column with a dotted name, and a list is a table.** One method, `elements`, then gives lists every accessor and every message that a table has. Methods such as `numberList` would have needed one for each type, and nothing for a list of structs.

**A split keeps its form.** The first draft put each field's levels into `Field`, and the members among a table's columns. But a `Split` is a record in a request, so its components are in the receipt, and runs of the release would no longer have verified.
A split now has members only if one was named, and is then a `NestedSplit`. Partitions are read from the file's name, which a split already has. `rollup` gave the same receipt as `505b6631`, on CSV, gzip and a Parquet file with unread nested columns.

**A list's chunk is decoded whole, into boxed values,** since a row may go on in the next page. That is slow, and was not timed. No test file is known to split a row so, or to have the lists of two levels that old writers made. Lists within lists are refused by name.

## Ceded losses in `oasis`

They are the sum over all steps, and the exposed value is the largest of the steps', as in Oasis's `rlcombine`. OasisLMF `5de99c0`'s financial module was run on one step with treaties of 50% and 10%.
Of a loss of 100 it left 40 net, but gave 10 as ceded, since its `fm_xref` names only the last layer. `oasis` gives 60. No whole run of Oasis's was compared for ceded losses, listed events or `summary-info`; those follow its source.
