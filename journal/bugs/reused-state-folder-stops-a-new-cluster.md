# A reused folder for state kept a new cluster from beginning

**Found by** a tester of the control group.

**How it showed.** A new cluster's founders were given the `--state` folders of one that had once been recovered. They never elected a leader, and did not say why.

**Cause.** The file `era` there names no cluster. Each founder entered that generation, and so set its founding replica aside.

**Fix.** The note is now `era-…`, named after its cluster (`GenerationNote`). An earlier version's `era` still counts, unless the data folder has never joined and the folder's notes are all of other clusters. That verdict is written down at the first start, and `era` is left for the earlier version.

Version 0.2.0 left nothing there that names a cluster. So a new cluster that is the first to use its folder looks just like the old one on a new disk, and must obey the note. The node now logs that it does, and what to do.

That case was open, as `old-state-folder-stops-a-new-cluster`. Two fixes were weighed on paper, and neither was built.

- `--found` on an empty disk could overrule the note. But a founder of the old cluster that has lost its disk, with `--found` left on, starts with the same files and options. If no other node answers, only this note keeps it from
  [beginning a second cluster](found-left-on-begins-a-second-cluster.md). That would trade a wait for a wrong answer.
- A note that is older than `cluster.properties` could be passed over. But that file is copied, issued and mounted anew for old clusters too, so its date proves nothing.

**Test.** `ReusedStateTest`, which fails without the fix.

**Cost.** One more small file. An earlier version does not see a recovery that this one has noted there.

**The rest is fixed.** The two founders did not have to start with the same files. A new cluster's id now ends in a letter that no earlier build drew, and the id goes wherever its folder is copied or issued.
Such a cluster can't be the one whose recovery version 0.2.0 noted, so a new disk of it passes over the note (`aNewClusterBeginsThoughOnlyTheEarlierVersionHasUsedTheFolder`).

This assumes that nobody runs 0.2.0 on a cluster's folder that a later build has made. Even then the note counts for a disk that has joined, and beside a founding note of that cluster.
