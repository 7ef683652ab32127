# A search for stale answers

An independent review, by a model that wrote none of the code, tried to get a stale answer from `submit --reuse` at 57f9d213. It read the fingerprints, the closure of code, the cut, the probe
and the hub's guard, and then ran programs of its own on three local nodes. Each reuse was compared with `idem reference` or `idem verify`, by its results' bytes and its receipt. None differed, hung or was refused.

## What held

| part | what was tried |
| --- | --- |
| Ids | One wiring of 119 objects, with another inserted first or last. They hashed and printed references, senders and futures: bare, in records, lists, formats and exceptions, in tasks and in `nextSender`. They sent and replied with senders and futures, nested, unread and forwarded. |
| Code | Edits of classes that only the wiring makes, held in a list, a map, an `AtomicReference` or a tree's comparator. Inherited and default methods, and those that only the JDK calls. A new superclass. A record's accessor, an enum's body and a comparator, each reached only through another object's value. |
| First states | One element of 3 million, aliasing, the sign of a zero, a decimal's scale, a `Class`, an identity hash and a publisher's pattern. A child that only the edited run has. |
| Files | Other bytes of the same size, two files swapped, a range, a gzipped file, and files that come in requests. Two runs swapped between the folders of `--input-from`. |
| Large tasks | Arguments of 1.2 MB that differ in one word, near a block's edge, in the last block or after the table, or in their length. Replies of 3.6 MB, dense and sparse. Just the tasks that were untouched were reused. |
| Collections | A join, a reduction and a sort, after edits of a row, a record's constructor, a function and a captured value, and with an action put first. |
| Random graphs | 137 reuses of graphs of about 8 to 22 merged and selective objects, with replies, forwarded futures, tasks, files and appended results. Edits inserted, removed, renamed and swapped objects, and changed edges, orders, closes and files. Some added a halt or a lost request. Some bases had reused others. 124 skipped objects, and 4 failed just as the reference did. |
| Faults | A node was killed during a base, and during four reuses, each node in turn. All four lost a tape and started again whole. A base was deleted during one reuse and before another. |
| `status` | It named the edited methods and files, and the objects that had changed, in the three runs that were read. |

The one flaw was a message that said "which needs --remember" twice, and 96721545 had already mended it.

## What this does not show

- No smaller plan recovered and then finished as a smaller plan. On three nodes, every kill took a tape with it.
- A report does not say whether a probe ran or a guess held, so neither was counted. One guess was seen to fail, and its run was right.
- In two reuses of a graph of 6,000 rounds, 2 of 12,000 short tasks were found. They may have been too short to be remembered; that was not checked.
- S3, disputes, upgrades and the clients were not tried.
