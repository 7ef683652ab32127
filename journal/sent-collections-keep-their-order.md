# A set or map that is sent keeps its order

**The problem.** An independent review gave one method two maps, directly and through a request. Directly it printed `usd=0.92 periods=[10, 50, 100]`, and through the request `usd=1.0 periods=[10, 100, 50]`.
Every set and map arrived as a hash table in the sender's order of iteration. Both executors agreed, so `verify` confirmed the wrong number.

**What else changed on the way.** Each type that can travel was gone through.

| sent | what the copy did differently | now |
| --- | --- | --- |
| a tree with a comparator | missed keys, and put new ones last | kept, or refused if the comparator is not a value |
| a tree in natural order | put new keys last, and told `1.0` from `1.00` | kept |
| `EnumMap`, `EnumSet` | put new keys last | kept |
| a map in access order | a `get` moved nothing | kept |
| a hash table's `reversed()` | put new keys at the other end | kept |
| any of those behind `unmodifiable…`, `newSetFromMap`, `keySet` or `sequencedKeySet` | the same | the view is looked through |
| the program's own map behind such a view | lost its `get` or its `removeEldestEntry`, though the map itself was refused | refused if its class has its own lookups, or the view can add keys |
| lists, decimals' scales, -0.0, NaNs, nulls, strings, dates | nothing; a NaN's payload can't be seen in a program | |
| deques, priority queues, `values()`, identity maps | they were refused already | |
| an unmodifiable collection, or a range | accepts what the original would have thrown at | unchanged, and documented |
| one array or collection in two places | becomes two | unchanged, and documented |

Checkpoints and an object's first state copy fields, so they had none of these faults.

**Options.**

- *Refuse every sorted map.* The tutorial sends one, and most are in natural order.
- *Leave the order out of the history,* so that every old receipt stands. The words that are hashed are the words that are sent, in generated loops, and two requests that a receiver can tell apart would have had one receipt.
- *Send lambdas too.* `Comparator.comparing` makes hidden classes of the JDK, which have no name to hash and get a new class at each restore. A lambda can also capture a reference. It was not built.
- *Two new tags, followed by a description that is itself a value.* This was chosen. Other values keep their words. A record or enum comparator needs no code of its own, and both executors write the description with what they have.

A tree is rebuilt from its entries in linear time, without a comparison. So a broken comparator can't merge or reorder what was sent.

A first version refused any view of the program's own map. That would have broken `lru.keySet()`, whose copy behaves alike, so only classes with their own lookups are refused.

The check refuses a lambda's tree when the wiring sends it, or when one method makes and sends it. Following it through fields and calls would refuse trees that are never sent, so those throw when they are.

**Test.** `TravellingOrders` tries the same keys on a table that has travelled and on one that has not, for each kind and view, through a request, a reply, a task, a child and the wiring. `OneOutcomeTest` runs it on the reference, in the simulator and on nodes.
`LivelyCollections` relied on sending a lambda's tree, and now hides that tree behind a view of its entries. In `TravellingKeys`, a tree with 30 repeats now arrives with all 30.

**Cost.** A program that sends one of the kept kinds has another receipt than before. A sorted map takes 7 words more, or more with a comparator.
