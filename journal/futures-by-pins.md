# Futures: a best-effort tree, made safe by pins

**Problem.** A home must keep a value for as long as anyone may still ask, including a shard that is rolled back later,
and no longer: 100 million futures must fit in 256 MiB. This entry is reasoning; the simulator is the evidence.

**Options.**

1. *Debts*, as first designed: each message that carries a future leaves its sender owing the value until the receiver has
   it durably. It needs no global step, which independent checkpoints require. But it adds state and an acknowledgement to
   each (future, pair), and the main job passes one future over 40,000 pairs in every period.
2. *Reliable subscriptions from shard to shard, and dropping a value after three quiet epochs.* Simple to argue, but on 600
   nodes it is 3,600 subscriptions and as many replies at one core in every period, and a copy for each shard.
3. *A Bloom filter of wanted names in each commit.* It saturates when many futures are outstanding, and then nothing is
   ever dropped.
4. *Pins.* Nodes subscribe with no guarantees. Once an epoch, each shard tells the homes what its checkpoint still lacks,
   over its reliable links, and its checkpoint is complete only when that has arrived.

We chose pins. They cost one message for each shard and home in an epoch, and they double as the retry for a lost
subscription and as the "no value undelivered" test at the end.

**Three traps**, found on paper.

- *When a future counts as passed on.* Marking it when it is first serialized depends on timing, so a replay might never
  mark one that a survivor holds. It is marked when the program puts it in any message, even a local one.
- *A value that mentions another future.* While it is in the tree nobody pins the inner one, so a late copy could name a
  future whose home has forgotten it. Such a parcel carries its epoch, and is refused by a shard that has moved on.
- *A reply before its call.* A replayed caller can get the reply first. The cell counts calls less replies, and stays until
  that is zero.

**Children** use the same commit. They are spread over all shards by a hash of their id, which gives a recursive program
the whole cluster with no directory. The price is that every call to a child crosses shards, and that a dead child
lingers for two epochs, since its inbox is all that tells a replayed creation from a new one.

## Large values travel by name

**Problem.** A filled future was copied into every batch that mentioned it, decoded once for each shard, and written into
each holder's checkpoint. One of 16 MiB with 200 holders ran four nodes of 2 GiB out of memory.

**Design.** Above 256 words, a value is written only in its reply and in its home's checkpoint. Everyone else has its name,
and pins it for as long as a checkpoint's traversal finds it, so pins now go out after the snapshot and not before. A node
fetches it at the first `get()`, and its shards share one array. Subscribers to a filled future come one at a time, so the
home can't plan a tree; it refers the nth to the one that came (n / 4)th. Whoever asks twice is served by the home.

**Considered, not built.** Letting each node keep values in weak references would need no pins or counts, but a simulated
schedule would then depend on the collector. Fetching eagerly, as for an unfilled future, saves a round trip, but costs a
copy on every node that only passes the future on.

**Two mistakes that tests caught.** The home's own node joined the tree like any other, and was sent the value that it had.
And a shard forgot other homes' large values at a commit as if they were its own, which ended one schedule in 4,000 in a
false deadlock.

**Left.** Many small values nested in one small value are still copied with it. Each `get()` still decodes its own copy.
