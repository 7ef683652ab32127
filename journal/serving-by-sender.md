# Why serving selects by sender

**Problem.** An object with several senders must choose whom to serve next, and the choice must not depend on timing.
The options were weighed by counter-example; only the last paragraph is measurement.

**By method name**, as ASP's `Serve(m)` does. It fails twice. A sender's `b()` can overtake its earlier `a()`, which
breaks the promise that one sender's requests are served in order. And when two senders call the same method, the race
is still there: all of a book's policies call `claim`.

**In arrival order, with the order logged.** A replay would then repeat one run, but two runs would differ, and so would
the engine and the reference. The log would also have to be durable before any effect of a request could be seen: a
write on the path of each of two billion requests.

**In arrival order where the program "obviously" orders the senders.** If A calls C and then B, and B calls C, ASP's
rendezvous puts A's request first. Our links keep order only within a pair, so the two race. The check therefore counts
senders and doesn't reason about causes: arrival order is for at most one.

**By sender**, as a Kahn process network reads its channels. Each pair's queue is only ever read from the front, and the
object's state decides which one. Then the nth request of a pair is the same in every run, which is what recovery
relies on. This is what was chosen: `Selective` between requests, and `Idem.serve` within one.

Naming the next sender isn't enough for a book, which can't know which policy will claim. Sending "no loss" for every
assessment would not help either, since a book doesn't know who was assessed. `Merged` is selection by sender with the
rule built in: look at the sender whose next key can be lowest, and wait for it if it is silent. Its price is a mark
from each quiet sender now and then, and that requests queue until the marks come: in `catloss`, up to a period.

**Evidence.** Every example, and three programs that fail or deadlock, give the same results, report and receipt under
randomly delayed threads and randomly shortened queues (three seeds each, in `ExamplesTest`, `CatLossTest` and
`EndingsTest`). `ReceiptTest` shows that swapping two senders changes the receipt even when no result changes.
