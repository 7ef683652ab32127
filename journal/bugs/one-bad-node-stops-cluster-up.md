# `cluster up` killed every node if one could not start

**The killing is fixed, but the cluster still does not answer without that node.** After all have stopped, any disk may be stale, so
[the control group waits for every voter's node](../../docs/internals/control-group.md#disks), or for `cluster recover`. That is by design.

**Found by.** An independent review.

**How it showed.** With one node's port taken, `up` stopped the two sound nodes, and the cluster stayed down.

**Cause.** Any node's failure closed the whole `LocalCluster`.

**Fix.** For a cluster that has been up before, `up` starts what it can, names each failure, leaves the rest running, and exits
with 1. That holds too if the nodes don't all join in time.

**Test.** `LocalFolderTest.aNodeThatCanNotStartKeepsNoOtherDown`.

**Cost.** None.

The script that showed the bug demands an answer from two nodes of three, so it can't pass. In its copy the port stays taken, and the
result must still come from those two, which it does (exit 0). The copy has these lines before it fetches:

```diff
+if any(socket.socket().connect_ex((f"{NET}.{i}", PORT)) for i in (1, 2)):
+    end(1, "BUG: `cluster up` stops the two sound nodes because the third can't start")
+idem("cluster", "recover", "--cluster", "c")
```
