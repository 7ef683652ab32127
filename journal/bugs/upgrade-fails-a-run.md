# An upgrade can fail a run that is under way

**Found by.** A review of the documents.

**Verdict.** It is no bug. A run starts again on a new build once no node has its own, and can then fail for three causes.
[Two have been weighed](some-runs-fail-in-an-upgrade.md): the new check refuses the program, or its wiring fits no node.

The third is that the new build gives a saved result other bytes, as after a fix to a random draw or to the reader of tables. A saved result can't be taken back, and the old build is gone.
So going on would give a set of results that no single execution gives, which is a wrong answer. The run fails, keeps what it saved, and can be submitted again. To avoid that, let runs end before the last node of their build stops.

**Test.** `RollingUpgradeTest`, and the audit `unlike_builds`.
