# One array in two places arrives as two

**Found by.** An independent review of [sent collections](../sent-collections-keep-their-order.md).

**How it showed.** A value that holds one array twice arrives with two, so a change to one does not show in the other. An unmodifiable collection arrives as one that can be changed.

**Fix.** Within the parallel collections, where no program asked for the copy, a change to such an array [fails the run](../changes-to-shared-values.md).
