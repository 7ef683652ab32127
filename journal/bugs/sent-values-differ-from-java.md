# One array in two places arrives as two

**Found by.** An independent review of [sent collections](../sent-collections-keep-their-order.md).

**How it shows.** A value that holds one array twice arrives with two, so a change to one does not show in the other. An unmodifiable collection arrives as one that can be changed.

**Fix, in part.** Within the parallel collections, where no program asked for the copy, a change to such an array [fails the run](../changes-to-shared-values.md).

**Why the rest stays.** This is an argument, and no encoder was changed. The released manual promises both behaviours. Take a program that sends `new long[][] {zeros, zeros}`, and then adds to each row in the receiver.
Its author may mean one row, as in plain Java, or two, as that page says. The bytecode is the same. Keeping the array one silently changes the second author's totals, and refusing it fails a run that was right. So no change serves both.

Either would also let a receiver tell which object a sender had. Objects on a node [share a future's value](../../docs/values.md#when-objects-share-a-value) as long as they only read it or send it on, so two calls of `get()` may or may not give one array. That sharing would have to go wherever a value is sent, or two runs could differ.

A copy that can be changed gives no other answer than Java. It only goes on where Java would throw.

**Open** as `sent-values-differ-from-java`. `SentTwiceTest` is expected to fail.
